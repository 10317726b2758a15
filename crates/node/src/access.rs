//! Who may connect to a node: the files that an operator can change while it runs.

use std::{
    collections::{BTreeSet, HashSet},
    path::Path,
    sync::Arc,
};

use quorumsync_transport::Transport;
use quorumsync_types::{
    Credential, Domain, EraTable, Identity, MirrorCertificate, MirrorId, Revocation,
};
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
    NodeError, Settings, TlsSettings,
    files::{access_file, read_json, read_pinned_eras, read_secret, read_text},
};

/// Shorter tokens could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

pub(crate) struct AccessPolicy {
    /// `None` serves plain HTTP.
    pub tls: Option<TlsAcceptor>,
    certificate: Option<CertificateDer<'static>>,
    /// `None` admits every client. A look-up by digest leaks nothing through its timing.
    pub token_digests: Option<HashSet<[u8; 32]>>,
    revoked_mirrors: BTreeSet<MirrorId>,
}

impl AccessPolicy {
    pub fn load(settings: &Settings, eras: &EraTable) -> Result<Self, NodeError> {
        Self::load_after(None, settings, eras)
    }

    fn load_after(
        previous: Option<&Self>,
        settings: &Settings,
        eras: &EraTable,
    ) -> Result<Self, NodeError> {
        let revoked_mirrors =
            settings.revocations.as_deref().map(|path| read_revoked_mirrors(path, eras));
        let tls = settings.http.tls.as_ref().map(|tls| load_tls_acceptor(tls, previous));
        let token_digests =
            settings.http.tokens.as_deref().map(|path| read_token_digests(path, previous));
        let (tls, certificate) = tls.transpose()?.unzip();
        Ok(Self {
            tls,
            certificate,
            token_digests: token_digests.transpose()?,
            revoked_mirrors: revoked_mirrors.transpose()?.unwrap_or_default(),
        })
    }

    pub fn apply_revocations(&self, transport: &Transport) {
        self.revoked_mirrors.iter().for_each(|&mirror| transport.revoke_mirror(mirror));
    }

    fn replace_revocations(&self, previous: &Self, transport: &Transport) {
        for &mirror in previous.revoked_mirrors.difference(&self.revoked_mirrors) {
            transport.readmit_mirror(mirror);
            tracing::warn!("mirror-{mirror} is no longer revoked");
        }
        self.apply_revocations(transport);
    }
}

pub(crate) fn hash_token(token: &str) -> [u8; 32] {
    const { Domain::new("bearer-token") }.hash_bytes(token.as_bytes())
}

/// Loads the policy again at each of `signals`. A bad file leaves the previous policy in force.
pub(crate) struct PolicyReloader {
    pub signals: Signal,
    /// The settings of the policy in force.
    pub settings: Settings,
    pub eras: Arc<EraTable>,
    pub identity: Arc<Identity>,
    pub current: watch::Sender<AccessPolicy>,
}

impl PolicyReloader {
    /// Cancelling it loses no signal. `transport` is `None` until the node has one.
    pub async fn handle_signals(&mut self, transport: Option<&Transport>) {
        let Self { signals, settings, eras, identity, current } = self;
        while signals.recv().await.is_some() {
            let result = read_pinned_eras(&settings.genesis, eras).and_then(|()| {
                let certificate = read_new_certificate(settings, eras, identity)?;
                let policy = load_edited_policy(&current.borrow(), settings, eras)?;
                certificate.into_iter().for_each(|it| identity.replace_certificate(it));
                Ok(policy)
            });
            match result {
                Ok(policy) => {
                    if let Some(transport) = transport {
                        policy.replace_revocations(&current.borrow(), transport);
                    }
                    current.send_replace(policy);
                    tracing::info!("reloaded tokens, TLS certificate and revocations");
                }
                Err(error) => tracing::error!("reload failed, and changed nothing: {error}"),
            }
        }
    }
}

/// Returns a mirror's certificate if its file has changed.
fn read_new_certificate(
    settings: &Settings,
    eras: &EraTable,
    identity: &Identity,
) -> Result<Option<MirrorCertificate>, NodeError> {
    let Some(path) = &settings.certificate else { return Ok(None) };
    let certificate = read_json(path)?;
    if identity.credential() == Credential::Mirror(certificate) {
        return Ok(None);
    }
    access_file(path, || Ok(identity.check_certificate(certificate, eras)?))?;
    Ok(Some(certificate))
}

/// Changes `applied` only on success.
fn load_edited_policy(
    previous: &AccessPolicy,
    applied: &mut Settings,
    eras: &EraTable,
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
    let policy = AccessPolicy::load_after(Some(previous), &settings, eras)?;
    *applied = settings;
    Ok(policy)
}

/// A file that would lock out every client fails only the reload that introduces it. Otherwise it
/// would keep a node from serving its peers, or from applying a revocation.
fn refuse_new_defect(check: Result<(), NodeError>, is_new: bool) -> Result<(), NodeError> {
    if !is_new && let Err(defect) = &check {
        tracing::error!("no client can use this node: {defect}");
        return Ok(());
    }
    check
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
    previous: Option<&AccessPolicy>,
) -> Result<(TlsAcceptor, CertificateDer<'static>), NodeError> {
    let chain = access_file(certificate, || {
        let chain = CertificateDer::pem_slice_iter(read_text(certificate)?.as_bytes())
            .collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err("the file has no PEM certificate".into()) } else { Ok(chain) }
    })?;
    let leaf = chain[0].clone();
    let is_new = previous.is_some_and(|policy| policy.certificate.as_ref() != Some(&leaf));
    refuse_new_defect(access_file(certificate, || Ok(check_validity_period(&leaf)?)), is_new)?;
    access_file(key, || {
        let key = PrivateKeyDer::from_pem_slice(read_secret(key)?.as_bytes())
            .map_err(|error| format!("expected an unencrypted PEM private key: {error}"))?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(|error| format!("unusable with {}: {error}", certificate.display()))?;
        Ok((Arc::new(config).into(), leaf))
    })
}

/// Reads one token per line. Text from `#` on is a comment.
fn read_token_digests(
    path: &Path,
    previous: Option<&AccessPolicy>,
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
        let is_new = previous.is_some_and(|policy| policy.token_digests.as_ref() != Some(&digests));
        refuse_new_defect(access_file(path, || Err(detail.into())), is_new)?;
    } else if digests.is_empty() {
        tracing::warn!("{} holds no token, so every client is refused", path.display());
    }
    Ok(digests)
}

pub(crate) fn read_revoked_mirrors(
    path: &Path,
    eras: &EraTable,
) -> Result<BTreeSet<MirrorId>, NodeError> {
    let revocations: Vec<Revocation> = read_json(path)?;
    access_file(path, || {
        revocations.iter().map(|revocation| Ok(revocation.verify(eras)?)).collect()
    })
}
