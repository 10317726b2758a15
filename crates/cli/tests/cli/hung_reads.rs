//! Requests whose disk reads do not return.

use std::{
    fs,
    time::{Duration, Instant},
};

use crate::{
    fixture::{MIRROR, wait_until_ready},
    released_data::extract_released_data,
    signals::replace_with_fifo,
};

/// The timeout of a disk read outside a stream.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[tokio::test]
async fn stream_with_a_hung_read_ends_at_its_stall_timeout() {
    let mut processes = extract_released_data();
    let (authorities, url) = (processes.list_authorities(), processes.urls[&MIRROR].clone());
    processes.start_nodes(&processes.list_nodes());
    wait_until_ready(&url).await;
    processes.kill_nodes(&authorities).await;
    // Index files are never written in place, so only reads open the FIFOs.
    let index_directory = processes.layout.get_node_directory(MIRROR).join("data/index");
    let entries: Vec<_> = fs::read_dir(index_directory).unwrap().collect();
    for entry in entries {
        replace_with_fifo(&entry.unwrap().path());
    }

    let started_at = Instant::now();
    let response = reqwest::get(url.join("v1/checkpoints/stream?from=1").unwrap()).await.unwrap();
    let (reply, elapsed) = (response.text().await.unwrap(), started_at.elapsed());
    assert!(elapsed < READ_TIMEOUT, "the stream ended after {elapsed:?}: {reply}");
    assert!(reply.contains("was not read within 5s"), "{reply}");
}
