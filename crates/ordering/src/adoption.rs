//! Assigns an owner to a journal of version 0.1.0, which names none.

use std::sync::Arc;

use commonware_consensus::simplex::types::{Artifact, Attributable};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::{ReadOptions, Spawner, buffer::paged::CacheRef};
use commonware_storage::journal::{Error, segmented::variable};
use futures::FutureExt;
use parking_lot::Mutex;
use quorumsync_storage::{DataDirectory, StorageError};
use quorumsync_types::AuthorityIndex;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    engine::{BUFFER_BYTES, CACHED_PAGE_COUNT, PAGE_BYTES},
    journal::{Journal, Ownership, Record},
    runtime::{Context, Runtime},
    scheme::VoteScheme,
    votes::EngineDigest,
};

type EngineJournal = variable::Journal<Context, Artifact<VoteScheme, EngineDigest>>;

/// Durably makes authority `index` the owner of an unowned journal that holds no other signer's
/// vote. Returns whether it did, or an earlier call did and the journal is unchanged since then.
pub fn adopt_journal(
    directory: &DataDirectory,
    index: AuthorityIndex,
) -> Result<bool, StorageError> {
    let journal = Journal::open(directory, index)?;
    if journal.get_ownership() != Ownership::Unowned {
        return Ok(journal.get_ownership() == Ownership::Adopted(index));
    }
    let journal = Arc::new(Mutex::new(journal));
    let mut runtime = Runtime::new(journal.clone(), ChaCha20Rng::seed_from_u64(0));
    let task = runtime.get_context().spawn(move |context| has_foreign_vote(context, index));
    runtime.run_until_idle();
    let Some(Ok(Ok(false))) = task.now_or_never() else { return Ok(false) };
    let mut journal = journal.lock();
    journal.append_record(Record::Adoption(index));
    journal.commit_votes().map(|()| true)
}

/// An engine journals individual votes only if it signed them.
async fn has_foreign_vote(context: Context, index: AuthorityIndex) -> Result<bool, Error> {
    let config = variable::Config {
        partition: "simplex".into(),
        compression: None,
        codec_config: VoteScheme::certificate_codec_config_unbounded(),
        page_cache: CacheRef::new(PAGE_BYTES, CACHED_PAGE_COUNT),
        write_buffer: BUFFER_BYTES,
    };
    let journal = EngineJournal::init(context, config).await?;
    let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
    while let Some((.., artifact)) = replay.next().await.transpose()? {
        let signer = match artifact {
            Artifact::Notarize(vote) => vote.signer(),
            Artifact::Nullify(vote) => vote.signer(),
            Artifact::Finalize(vote) => vote.signer(),
            _ => continue,
        };
        if usize::from(signer) != index.as_usize() {
            return Ok(true);
        }
    }
    Ok(false)
}
