//! A process's traffic with its peers, from the kernel's TCP counters (`sock_diag(7)`).

use std::collections::HashMap;
use std::io::{self, Read, Write};

use socket2::{Domain, Protocol, Socket, Type};

use super::counter_sum::CounterSum;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
const ESTABLISHED_STATE_MASK: u32 = 1 << 1;

/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_SIZE: usize = 16;
const REQUEST_SIZE: usize = 56;
const DESCRIPTION_SIZE: usize = 72;

/// The offsets of two fields of `inet_diag_msg`, and of two of `tcp_info` in its attribute.
const LOCAL_PORT_OFFSET: usize = 4;
const INODE_OFFSET: usize = 68;
const ACKNOWLEDGED_BYTES_OFFSET: usize = 124;
const RECEIVED_BYTES_OFFSET: usize = 132;

struct SocketCounters {
    local_port: u16,
    acknowledged_bytes: u64,
    received_bytes: u64,
}

/// Each established IPv4 TCP socket, by inode.
pub struct SocketTable(HashMap<u64, SocketCounters>);

impl SocketTable {
    pub fn read() -> io::Result<Self> {
        let protocol = Protocol::from(libc::NETLINK_SOCK_DIAG);
        let mut socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
        socket.write_all(&encode_request())?;
        let (mut sockets, mut buffer) = (HashMap::new(), vec![0; 64 << 10]);
        loop {
            let size = socket.read(&mut buffer)?;
            for message in split_records(&buffer[..size]) {
                match read_field(message, 4).map(u16::from_ne_bytes) {
                    Some(SOCK_DIAG_BY_FAMILY) => sockets.extend(parse_socket(message)),
                    Some(kind) if kind == libc::NLMSG_DONE as u16 => return Ok(Self(sockets)),
                    _ => return Err(io::ErrorKind::Unsupported.into()),
                }
            }
        }
    }
}

fn encode_request() -> Vec<u8> {
    let mut request = ((HEADER_SIZE + REQUEST_SIZE) as u32).to_ne_bytes().to_vec();
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    request.resize(HEADER_SIZE, 0);
    request.extend([libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1), 0]);
    request.extend(ESTABLISHED_STATE_MASK.to_ne_bytes());
    request.resize(HEADER_SIZE + REQUEST_SIZE, 0);
    request
}

/// Netlink messages and their attributes both start with their length, and are aligned to 4 bytes.
fn split_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = usize::from(u16::from_le_bytes(read_field(bytes, 0)?));
        bytes.split_off(..length.next_multiple_of(4)).filter(|record| !record.is_empty())
    })
}

fn parse_socket(message: &[u8]) -> Option<(u64, SocketCounters)> {
    let (description, attributes) =
        message.get(HEADER_SIZE..)?.split_at_checked(DESCRIPTION_SIZE)?;
    let tcp_info = split_records(attributes)
        .find(|attribute| read_field(attribute, 2) == Some(INET_DIAG_INFO.to_ne_bytes()))?;
    let inode = u32::from_ne_bytes(read_field(description, INODE_OFFSET)?);
    let local_port = u16::from_be_bytes(read_field(description, LOCAL_PORT_OFFSET)?);
    let acknowledged_bytes = u64::from_ne_bytes(read_field(tcp_info, ACKNOWLEDGED_BYTES_OFFSET)?);
    let received_bytes = u64::from_ne_bytes(read_field(tcp_info, RECEIVED_BYTES_OFFSET)?);
    Some((inode.into(), SocketCounters { local_port, acknowledged_bytes, received_bytes }))
}

fn read_field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// One node's totals, across its restarts. What a socket carries after its last sample is missed.
#[derive(Default)]
pub struct TrafficCounter {
    egress: CounterSum,
    ingress: CounterSum,
}

impl TrafficCounter {
    /// Samples the sockets among `inodes`, except those of `http_port`. Returns the new totals of
    /// the bytes sent and received.
    pub fn add_sample(
        &mut self,
        table: &SocketTable,
        inodes: impl Iterator<Item = u64>,
        http_port: u16,
    ) -> (u64, u64) {
        let (sent, received) = inodes
            .filter_map(|inode| Some((inode, table.0.get(&inode)?)))
            .filter(|(_, socket)| socket.local_port != http_port)
            .map(|(inode, socket)| {
                ((inode, socket.acknowledged_bytes), (inode, socket.received_bytes))
            })
            .unzip();
        (self.egress.add_sample(sent), self.ingress.add_sample(received))
    }
}
