//! Loopback ports that the operating system chooses before their nodes start.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use quorumsync_node::Settings;
use tokio::net::TcpSocket;

/// Ports that are bound without listening. While this value lives, the operating system assigns
/// them to nobody else, but a node can listen on them.
pub struct ReservedPorts {
    host: Ipv4Addr,
    sockets: Vec<TcpSocket>,
}

impl Default for ReservedPorts {
    fn default() -> Self {
        Self::new(Ipv4Addr::LOCALHOST)
    }
}

impl ReservedPorts {
    pub fn new(host: Ipv4Addr) -> Self {
        Self { host, sockets: Vec::new() }
    }

    pub fn reserve_address(&mut self) -> io::Result<SocketAddr> {
        let socket = self.sockets.push_mut(TcpSocket::new_v4()?);
        socket.set_reuseaddr(true)?;
        socket.bind((self.host, 0).into())?;
        socket.local_addr()
    }

    /// Returns the default settings with a new `peer_address` and `http_address`.
    pub fn create_settings(&mut self) -> io::Result<Settings> {
        let (peer_address, http_address) = (self.reserve_address()?, self.reserve_address()?);
        Ok(Settings { peer_address, http_address, ..Settings::default() })
    }
}
