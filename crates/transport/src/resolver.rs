//! Finds the socket addresses of a peer's `host:port`, also while the name service is down.

use std::{io, net::SocketAddr, time::Duration};

use futures::future::BoxFuture;

use crate::{ConnectionError, link::Link, timer::run_with_timeout, transport::Endpoint};

/// How long a dial waits for a look-up before it uses the result of an earlier one.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a first look-up may take before status reports it.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

type Lookup = BoxFuture<'static, io::Result<Vec<SocketAddr>>>;
pub(crate) type NameService = Box<dyn Fn(String) -> Lookup + Send + Sync>;

pub(crate) fn create_system_name_service() -> NameService {
    Box::new(|name| Box::pin(async { Ok(tokio::net::lookup_host(name).await?.collect()) }))
}

/// The last addresses that a peer's name had. The one at which the peer last answered is the first.
#[derive(Default)]
pub(crate) struct KnownAddresses {
    name: String,
    addresses: Vec<SocketAddr>,
}

impl KnownAddresses {
    fn list_addresses(&self, name: &str) -> Vec<SocketAddr> {
        if self.name == name { self.addresses.clone() } else { Vec::new() }
    }

    fn replace_addresses(&mut self, name: &str, addresses: Vec<SocketAddr>) {
        let preferred = self.addresses.first().copied();
        *self = Self { name: name.to_owned(), addresses };
        preferred.into_iter().for_each(|address| self.prefer_address(address));
    }

    pub fn prefer_address(&mut self, address: SocketAddr) {
        self.addresses.sort_by_key(|&other| other != address);
    }
}

/// The addresses to dial, in order.
pub(crate) struct Resolution {
    pub addresses: Vec<SocketAddr>,
    /// Present if `addresses` are those of an earlier look-up because the last one failed.
    pub error: Option<io::Error>,
}

/// One dialer's look-ups. A look-up occupies a thread and cannot be cancelled, so a late one is not
/// repeated, and serves the next dial.
#[derive(Default)]
pub(crate) struct Resolver {
    pending: Option<(String, Lookup)>,
}

impl Resolver {
    pub async fn resolve_peer(&mut self, endpoint: &Endpoint, link: &Link) -> Resolution {
        loop {
            let name = link.get_address().unwrap_or_default();
            let list_known = || link.known_addresses.lock().list_addresses(&name);
            self.pending.take_if(|(pending_name, _)| *pending_name != name);
            let (_, lookup) = (self.pending)
                .get_or_insert_with(|| (name.clone(), (endpoint.name_service)(name.clone())));
            let timeout = if list_known().is_empty() { REPORT_TIMEOUT } else { REFRESH_TIMEOUT };
            let result = run_with_timeout(timeout, lookup).await;
            let is_late = result.is_none();
            self.pending.take_if(|_| !is_late);
            let error = result.and_then(|result| {
                let mut known = link.known_addresses.lock();
                result.map(|addresses| known.replace_addresses(&name, addresses)).err()
            });
            let addresses = list_known();
            if !is_late || !addresses.is_empty() {
                return Resolution { addresses, error };
            }
            let error = ConnectionError::Unresolvable(io::ErrorKind::TimedOut.into());
            endpoint.peers.record_error(link, &error);
        }
    }
}
