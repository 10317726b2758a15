//! One direction of a proxied connection.

use std::io;
use std::time::Duration;

use quorumsync_types::NodeId;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::link::{Link, MAX_SEGMENT_SIZE};
use crate::scenario::Partitions;

/// Bytes in flight, like a TCP window. When it is full, the proxy stops reading from the sender.
const WINDOW_SIZE: usize = 4 << 20;

pub struct Flow<'a> {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub links: Vec<&'a Link>,
    pub delay: Duration,
    pub partitions: &'a watch::Sender<Partitions>,
}

struct Segment<'a> {
    bytes: Vec<u8>,
    arrival: Instant,
    _window_permit: SemaphorePermit<'a>,
}

impl Flow<'_> {
    /// Copies from `reader` to `writer` until the sender closes and all its bytes have arrived.
    pub async fn forward_bytes(
        &self,
        reader: ReadHalf<'_>,
        writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        let window = Semaphore::new(WINDOW_SIZE);
        let (segment_sender, segments) = mpsc::unbounded_channel();
        tokio::try_join!(
            self.transmit_segments(reader, &window, segment_sender),
            self.deliver_segments(segments, writer),
        )?;
        Ok(())
    }

    async fn transmit_segments<'w>(
        &self,
        reader: ReadHalf<'_>,
        window: &'w Semaphore,
        segments: mpsc::UnboundedSender<Segment<'w>>,
    ) -> io::Result<()> {
        let segment_sizes = self.links.iter().map(|link| link.get_segment_size());
        let segment_size = segment_sizes.min().unwrap_or(MAX_SEGMENT_SIZE);
        while let Some(bytes) = read_segment(&reader, segment_size).await {
            let permit = window.acquire_many(bytes.len() as u32).await.map_err(io::Error::other)?;
            self.wait_until_connected().await;
            let now = Instant::now();
            let link_times = self.links.iter().map(|link| link.reserve_bytes(now, bytes.len()));
            let departure = link_times.fold(now, Instant::max);
            wait_until(departure).await;
            let segment =
                Segment { bytes, arrival: departure + self.delay, _window_permit: permit };
            segments.send(segment).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        // A partition hides the end of a connection too.
        self.wait_until_connected().await;
        Ok(())
    }

    async fn deliver_segments(
        &self,
        mut segments: mpsc::UnboundedReceiver<Segment<'_>>,
        mut writer: WriteHalf<'_>,
    ) -> io::Result<()> {
        while let Some(segment) = segments.recv().await {
            wait_until(segment.arrival).await;
            writer.write_all(&segment.bytes).await?;
        }
        writer.shutdown().await
    }

    async fn wait_until_connected(&self) {
        let is_connected =
            |partitions: &Partitions| partitions.are_connected(self.sender, self.receiver);
        // The wait cannot fail, because `self` borrows the channel's sender.
        let _ = self.partitions.subscribe().wait_for(is_connected).await;
    }
}

/// Skips the timer, whose resolution is a millisecond, when `deadline` has passed.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

/// Returns `None` once the connection is closed or reset. An idle connection holds no buffer.
async fn read_segment(reader: &ReadHalf<'_>, max_size: usize) -> Option<Vec<u8>> {
    loop {
        reader.readable().await.ok()?;
        let mut bytes = Vec::with_capacity(max_size);
        match reader.try_read_buf(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Ok(0) | Err(_) => return None,
            Ok(_) => {
                bytes.shrink_to_fit();
                return Some(bytes);
            }
        }
    }
}
