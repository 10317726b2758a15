//! The send buffer of bulk connections, which bounds the bytes that one carries per round trip.
//!
//! Linux autotunes the buffer up to the last value of `net.ipv4.tcp_wmem`. Its default of 4 MiB fills
//! about half of a 1 Gbit/s link at 50 ms. `SO_SNDBUF` has a separate limit of twice
//! `net.core.wmem_max`, which may be higher or lower, and it disables autotuning irreversibly.

use std::{fs, io, sync::LazyLock};

use socket2::{Domain, Socket, Type};

/// The kernel doubles this, which gives the most bytes that a replica requests from one peer.
const REQUESTED_BYTES: usize = 8 << 20;

/// Sets `SO_SNDBUF` if that allows more than autotuning does. The size is a limit and no allocation:
/// with `TCP_NOTSENT_LOWAT`, only bytes in flight can fill it.
pub(crate) fn enlarge_send_buffer(socket: &Socket) -> io::Result<()> {
    static IS_FIXED_SIZE_LARGER: LazyLock<bool> = LazyLock::new(|| {
        probe_fixed_size()
            .ok()
            .zip(read_autotuning_limit())
            .is_some_and(|(size, limit)| size > limit)
    });
    if *IS_FIXED_SIZE_LARGER {
        socket.set_send_buffer_size(REQUESTED_BYTES)?;
    }
    Ok(())
}

/// Returns the size that the kernel grants for [`REQUESTED_BYTES`].
fn probe_fixed_size() -> io::Result<usize> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_send_buffer_size(REQUESTED_BYTES)?;
    socket.send_buffer_size()
}

fn read_autotuning_limit() -> Option<usize> {
    let limits = fs::read_to_string("/proc/sys/net/ipv4/tcp_wmem").ok()?;
    limits.split_whitespace().last()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn autotuning_is_replaced_only_by_a_larger_buffer() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let (initial_size, fixed_size) =
            (socket.send_buffer_size().unwrap(), probe_fixed_size().unwrap());
        enlarge_send_buffer(&socket).unwrap();
        let expected = match read_autotuning_limit() {
            Some(limit) if fixed_size > limit => fixed_size,
            _ => initial_size,
        };
        assert_eq!(socket.send_buffer_size().unwrap(), expected);
    }
}
