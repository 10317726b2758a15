//! Requests with chunked bodies or half-closed connections.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::{Cluster, MIRROR, TIMEOUT};

const BODY: &str = r#"{"accounts": [1]}"#;
const HEADER: &str = "POST /v1/balances?at_least=0 HTTP/1.1\r\n\
                      Content-Type: application/json\r\nConnection: close\r\n";

async fn read_reply(mut stream: TcpStream) -> String {
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn a_chunked_body_is_charged_by_its_size() {
    let cluster = Cluster::start();
    let address = cluster.load_settings(MIRROR).http_address;
    let start_request = async || {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let header = format!("{HEADER}Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
        stream.write_all(header.as_bytes()).await.unwrap();
        let mut reply = [0; 25];
        stream.read_exact(&mut reply).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&reply), "HTTP/1.1 100 Continue\r\n\r\n");
        stream
    };
    // One client's share holds only 21 bodies of the largest size.
    for mut stream in futures::future::join_all((0..40).map(|_| start_request())).await {
        let chunks = format!("{:x}\r\n{BODY}\r\n0\r\n\r\n", BODY.len());
        stream.write_all(chunks.as_bytes()).await.unwrap();
        let reply = read_reply(stream).await;
        assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    }

    let (mut stream, body) = (start_request().await, " ".repeat(6_144_001));
    stream.write_all(format!("{:x}\r\n{body}", body.len()).as_bytes()).await.unwrap();
    let reply = read_reply(stream).await;
    assert!(reply.starts_with("HTTP/1.1 413"), "{reply}");
}

#[tokio::test]
async fn a_client_that_half_closes_gets_its_reply() {
    let cluster = Cluster::start();
    let mut stream = TcpStream::connect(cluster.load_settings(MIRROR).http_address).await.unwrap();
    // The mirror waits a second before it answers, so it reads the end of the request first.
    stream.write_all(b"GET /v1/accounts/1/balance?at_least=999999 HTTP/1.1\r\n\r\n").await.unwrap();
    stream.shutdown().await.unwrap();
    let reply = read_reply(stream).await;
    assert!(reply.contains(r#""code":"behind""#), "{reply:?}");
}

#[tokio::test]
async fn a_stream_ends_when_its_client_closes_and_not_at_a_failed_write() {
    let cluster = Cluster::start();
    let mut stream = TcpStream::connect(cluster.load_settings(MIRROR).http_address).await.unwrap();
    stream.write_all(b"GET /v1/checkpoints/stream?from=1 HTTP/1.1\r\n\r\n").await.unwrap();
    stream.shutdown().await.unwrap();
    let reply = tokio::time::timeout(TIMEOUT, read_reply(stream)).await.unwrap();
    assert!(reply.contains(r#""checkpoint":1,"#) && !reply.contains("error"), "{reply}");
}
