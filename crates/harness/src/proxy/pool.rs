//! A host's proxy as several processes, since each connection takes two file descriptors.
//!
//! All of them listen on the same ports, and the kernel spreads the connections over them. They
//! share the links' state in memory. The harness is the first, and sends each other one its plan
//! and then the network's faults, as lines of JSON.

use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use quorumsync_node::raise_open_file_limit;
use quorumsync_types::Lane;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

use super::{Endpoint, ListenerKind, Proxy};
use crate::host::child::{ChildProcess, create_child_command};
use crate::scenario::{FaultEvent, Network};

/// For one mirror, in a herd. Each peer takes up to one connection for each lane.
const MAX_MIRROR_PEER_COUNT: usize = 64;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Deserialize, Serialize)]
pub struct ProxyPlan {
    pub network: Network,
    pub endpoints: Vec<Endpoint>,
    pub listeners: Vec<(SocketAddr, ListenerKind)>,
}

impl ProxyPlan {
    /// Leaves a third of each process's limit for clients and reconnections.
    pub fn estimate_process_count(&self) -> usize {
        let node_count = self.endpoints.len();
        let authority_count =
            self.endpoints.iter().filter(|endpoint| endpoint.node.is_authority()).count();
        let local_endpoints = self.endpoints.iter().filter(|endpoint| endpoint.is_local());
        let (local_count, mut peer_count) = (local_endpoints.clone().count(), 0);
        for endpoint in local_endpoints {
            peer_count += match endpoint.node.is_authority() {
                true => node_count,
                false => node_count.min(authority_count + MAX_MIRROR_PEER_COUNT),
            };
        }
        let connection_count = Lane::ALL.len() * peer_count;
        // A connection between two local nodes was counted for both.
        let descriptor_count = 2 * connection_count - connection_count * local_count / node_count;
        let free_count = raise_open_file_limit().saturating_sub(self.listeners.len());
        descriptor_count.div_ceil((free_count * 2 / 3).max(1)).max(1)
    }

    /// Binds the listeners at once. The future serves them, and completes only with an error.
    fn start_proxy(
        self,
        link_file: &File,
    ) -> Result<(Arc<Proxy>, impl Future<Output = Result<()>> + use<>)> {
        let proxy = Proxy::with_shared_links(self.network, self.endpoints, link_file)?;
        let mut servers = JoinSet::new();
        for (address, kind) in self.listeners {
            let context = format!("the proxy cannot accept connections on {address}");
            let listener = bind_shared_listener(address).context(context.clone())?;
            let server = proxy.clone().serve_listener(listener, kind);
            servers.spawn(async move { server.await.context(context) });
        }
        Ok((proxy, async move { servers.join_next().await.context("the proxy has no listener")?? }))
    }
}

pub struct ProxyPool {
    proxy: Arc<Proxy>,
    workers: Mutex<Vec<(ChildProcess, PipeWriter)>>,
    _link_file: File,
}

impl ProxyPool {
    /// The future completes only if one of the processes fails.
    pub fn start(
        plan: ProxyPlan,
        process_count: usize,
    ) -> Result<(Arc<Self>, impl Future<Output = Result<()>> + use<>)> {
        let link_file = File::from(memfd_create("links", MemfdFlags::CLOEXEC)?);
        let link_path = format!("/proc/{}/fd/{}", std::process::id(), link_file.as_raw_fd());
        let start_worker = |_| {
            let (reader, mut writer) = io::pipe()?;
            let process = ChildProcess::spawn(
                create_child_command("/proc/self/exe".as_ref())
                    .args(["proxy-worker", &link_path])
                    .stdin(reader),
            )?;
            write_json_line(&mut writer, &plan)?;
            anyhow::Ok((process, writer))
        };
        let workers = (1..process_count).map(start_worker).collect::<Result<_>>();
        let workers = Mutex::new(workers.context("cannot start a process of the proxy")?);
        let (proxy, server) = plan.start_proxy(&link_file)?;
        let pool = Arc::new(Self { proxy, workers, _link_file: link_file });
        let watched_pool = pool.clone();
        let failure = async move {
            tokio::select! {
                result = server => result,
                result = watched_pool.watch_workers() => result,
            }
        };
        Ok((pool, failure))
    }

    pub fn apply_event(&self, event: &FaultEvent) -> Result<()> {
        self.proxy.apply_event(event);
        self.workers.lock().iter_mut().try_for_each(|(_, writer)| write_json_line(writer, event))
    }

    async fn watch_workers(&self) -> Result<()> {
        loop {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            let mut workers = self.workers.lock();
            if let Some(status) =
                workers.iter_mut().find_map(|(process, _)| process.poll_exit_status())
            {
                bail!("a process of the proxy ended with {status}");
            }
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct ProxyWorkerArguments {
    link_file: PathBuf,
}

pub fn run_proxy_worker(arguments: &ProxyWorkerArguments) -> Result<()> {
    raise_open_file_limit();
    let link_file = File::options().read(true).write(true).open(&arguments.link_file)?;
    let mut lines = io::stdin().lines();
    let plan: ProxyPlan = serde_json::from_str(&lines.next().context("standard input is empty")??)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let (proxy, server) = runtime.block_on(async { plan.start_proxy(&link_file) })?;
    runtime.spawn(async {
        if let Err(error) = server.await {
            eprintln!("error: {error:#}");
            std::process::exit(1);
        }
    });
    for line in lines {
        proxy.apply_event(&serde_json::from_str(&line?)?);
    }
    Ok(())
}

fn write_json_line(writer: &mut PipeWriter, value: &impl Serialize) -> Result<()> {
    Ok(writer.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}

fn bind_shared_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?;
    socket.bind(address)?;
    socket.listen(libc::SOMAXCONN as u32)
}
