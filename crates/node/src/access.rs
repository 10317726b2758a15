//! Who may connect to a node: the files that an operator can change while it runs.

use std::{collections::HashSet, path::Path, sync::Arc};

use quorumsync_transport::Transport;
use quorumsync_types::{Committee, Domain, MirrorId, Revocation};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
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
    revoked_mirrors: Vec<MirrorId>,
}

impl AccessPolicy {
    pub fn load(settings: &Settings, committee: &Committee) -> Result<Self, NodeError> {
        let revoked_mirrors =
            settings.revocations.as_deref().map(|path| read_revoked_mirrors(path, committee));
        Ok(Self {
            tls: settings.http.tls.as_ref().map(load_tls_acceptor).transpose()?,
            token_digests: settings.http.tokens.as_deref().map(read_token_digests).transpose()?,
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
    while signals.recv().await.is_some() {
        match AccessPolicy::load(&context.settings, &context.committee) {
            Ok(policy) => {
                policy.apply_revocations(&transport);
                current.send_replace(policy);
                tracing::info!("reloaded tokens, TLS certificate and revocations");
            }
            Err(error) => tracing::error!("reload failed, and changed nothing: {error}"),
        }
    }
}

fn load_tls_acceptor(
    TlsSettings { certificate, key }: &TlsSettings,
) -> Result<TlsAcceptor, NodeError> {
    let chain = access_file(certificate, || {
        let chain = CertificateDer::pem_slice_iter(read_text(certificate)?.as_bytes())
            .collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err("the file has no PEM certificate".into()) } else { Ok(chain) }
    })?;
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
fn read_token_digests(path: &Path) -> Result<HashSet<[u8; 32]>, NodeError> {
    access_file(path, || {
        let text = read_secret(path)?;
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
    })
}

fn read_revoked_mirrors(path: &Path, committee: &Committee) -> Result<Vec<MirrorId>, NodeError> {
    let revocations: Vec<Revocation> = read_json(path)?;
    access_file(path, || {
        revocations.iter().map(|revocation| Ok(revocation.verify(committee)?)).collect()
    })
}
