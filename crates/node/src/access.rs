//! Who may connect to a node: the files that an operator can change while it runs.

use std::{
    collections::{BTreeSet, HashSet},
    path::Path,
    sync::Arc,
};

use quorumsync_transport::Transport;
use quorumsync_types::{Committee, Domain, MirrorId, Revocation};
use rustls::{
    CertificateError, RootCertStore, ServerConfig,
    client::verify_server_cert_signed_by_trust_anchor,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio::{signal::unix::Signal, sync::watch};
use tokio_rustls::TlsAcceptor;

use crate::{
    NodeContext, NodeError, Settings, TlsSettings,
    files::{access_file, read_json, read_secret, read_text},
};

/// Shorter tokens could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

pub(crate) struct AccessPolicy {
    /// `None` serves plain HTTP.
    pub tls: Option<TlsAcceptor>,
    /// `None` admits every client. A look-up by digest leaks nothing through its timing.
    pub token_digests: Option<HashSet<[u8; 32]>>,
    revoked_mirrors: BTreeSet<MirrorId>,
}

/// Decides about a file that parses but would lock out every client.
type DefectHandler = fn(NodeError) -> Result<(), NodeError>;

impl AccessPolicy {
    /// A node starts even if no client can use it, since its peers may need it.
    pub fn load(settings: &Settings, committee: &Committee) -> Result<Self, NodeError> {
        Self::load_with(settings, committee, |defect| {
            tracing::error!("no client can use this node: {defect}");
            Ok(())
        })
    }

    fn load_with(
        settings: &Settings,
        committee: &Committee,
        handle_defect: DefectHandler,
    ) -> Result<Self, NodeError> {
        let revoked_mirrors =
            settings.revocations.as_deref().map(|path| read_revoked_mirrors(path, committee));
        let tls = settings.http.tls.as_ref().map(|tls| load_tls_acceptor(tls, handle_defect));
        let token_digests =
            settings.http.tokens.as_deref().map(|path| read_token_digests(path, handle_defect));
        Ok(Self {
            tls: tls.transpose()?,
            token_digests: token_digests.transpose()?,
            revoked_mirrors: revoked_mirrors.transpose()?.unwrap_or_default(),
        })
    }

    pub fn apply_revocations(&self, transport: &Transport) {
        self.revoked_mirrors.iter().for_each(|&mirror| transport.revoke_mirror(mirror));
    }
}

pub(crate) fn hash_token(token: &str) -> [u8; 32] {
    const { Domain::new("bearer-token") }.hash_bytes(token.as_bytes())
}

/// Loads the policy again at each of `signals`. A bad file leaves the previous policy in force.
pub(crate) async fn reload_policy(
    mut signals: Signal,
    context: Arc<NodeContext>,
    transport: Arc<Transport>,
    current: watch::Sender<AccessPolicy>,
) {
    let mut settings = context.settings.clone();
    while signals.recv().await.is_some() {
        match load_edited_policy(&mut settings, &context.committee) {
            Ok(policy) => {
                for &mirror in current.borrow().revoked_mirrors.difference(&policy.revoked_mirrors)
                {
                    transport.readmit_mirror(mirror);
                    tracing::warn!("mirror-{mirror} is no longer revoked");
                }
                policy.apply_revocations(&transport);
                current.send_replace(policy);
                tracing::info!("reloaded tokens, TLS certificate and revocations");
            }
            Err(error) => tracing::error!("reload failed, and changed nothing: {error}"),
        }
    }
}

/// Changes `applied` only on success.
fn load_edited_policy(
    applied: &mut Settings,
    committee: &Committee,
) -> Result<AccessPolicy, NodeError> {
    let edited = Settings::load(&applied.path)?;
    let settings = applied.with_access_settings(&edited);
    if settings != edited {
        tracing::warn!(
            "{}: a reload only sets revocations, http.tokens and http.tls; \
             their removal and other changes need a restart",
            settings.path.display()
        );
    }
    let policy = AccessPolicy::load_with(&settings, committee, Err)?;
    *applied = settings;
    Ok(policy)
}

/// rustls checks the validity period before it looks for an issuer, which only the clients know.
fn check_validity_period(certificate: &CertificateDer) -> Result<(), rustls::Error> {
    let (certificate, roots) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
    match verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], UnixTime::now(), &[])
    {
        result @ Err(rustls::Error::InvalidCertificate(
            CertificateError::Expired
            | CertificateError::ExpiredContext { .. }
            | CertificateError::NotValidYetContext { .. },
        )) => result,
        _ => Ok(()),
    }
}

fn load_tls_acceptor(
    TlsSettings { certificate, key }: &TlsSettings,
    handle_defect: DefectHandler,
) -> Result<TlsAcceptor, NodeError> {
    let chain = access_file(certificate, || {
        let chain = CertificateDer::pem_slice_iter(read_text(certificate)?.as_bytes())
            .collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err("the file has no PEM certificate".into()) } else { Ok(chain) }
    })?;
    access_file(certificate, || Ok(check_validity_period(&chain[0])?)).or_else(handle_defect)?;
    access_file(key, || {
        let key = PrivateKeyDer::from_pem_slice(read_secret(key)?.as_bytes())
            .map_err(|error| format!("expected an unencrypted PEM private key: {error}"))?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(|error| format!("unusable with {}: {error}", certificate.display()))?;
        Ok(Arc::new(config).into())
    })
}

/// Reads one token per line. Text from `#` on is a comment.
fn read_token_digests(
    path: &Path,
    handle_defect: DefectHandler,
) -> Result<HashSet<[u8; 32]>, NodeError> {
    let text = access_file(path, || Ok(read_secret(path)?))?;
    let digests: HashSet<_> = access_file(path, || {
        let tokens = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
        let to_digest = |(token, line_number): (&str, usize)| {
            if token.len() < MIN_TOKEN_BYTES
                || !token
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte))
            {
                return Err(format!(
                    "line {line_number}: a token needs at least {MIN_TOKEN_BYTES} characters, \
                     all letters, digits or one of -._~"
                )
                .into());
            }
            Ok(hash_token(token))
        };
        tokens.zip(1..).filter(|(token, _)| !token.is_empty()).map(to_digest).collect()
    })?;
    // A failed write leaves an empty file, but removing the last token must stay possible.
    if text.trim().is_empty() {
        let detail = "the file is empty; to admit no client, leave a comment line in it";
        access_file(path, || Err(detail.into())).or_else(handle_defect)?;
    } else if digests.is_empty() {
        tracing::warn!("{} holds no token, so every client is refused", path.display());
    }
    Ok(digests)
}

fn read_revoked_mirrors(
    path: &Path,
    committee: &Committee,
) -> Result<BTreeSet<MirrorId>, NodeError> {
    let revocations: Vec<Revocation> = read_json(path)?;
    access_file(path, || {
        revocations.iter().map(|revocation| Ok(revocation.verify(committee)?)).collect()
    })
}
