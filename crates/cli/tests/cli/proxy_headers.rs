use std::{fs, io::Write};

use quorumsync::testnet::Layout;
use quorumsync_client::NodeClient;
use quorumsync_node::{Settings, files::create_file};
use quorumsync_types::{CheckpointNumber, testing::TestLedger};
use serde_json::Value;
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, MIRROR, create_node_command, initialize_nodes, retry_while_behind, wait_until_ready,
};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

#[tokio::test]
async fn no_reply_may_be_cached_and_no_stream_buffered() {
    let root = TempDir::new().unwrap();
    let layout = Layout::create(root.path(), TestLedger::new(5, 1, 100)).unwrap();
    let (urls, _ports) =
        initialize_nodes(&layout, [AUTHORITY, MIRROR].map(|node| (node, Default::default())));
    let tokens_path = root.path().join("tokens");
    create_file(&tokens_path, 0o600, |file| file.write_all(TOKEN.as_bytes())).unwrap();
    let _processes = [AUTHORITY, MIRROR].map(|node| {
        let settings_path = layout.get_settings_path(node);
        let mut settings = Settings::load(&settings_path).unwrap();
        settings.http.tokens = Some(tokens_path.clone());
        fs::write(settings_path, toml::to_string(&settings).unwrap()).unwrap();
        create_node_command(&layout, node).spawn().unwrap()
    });

    let http = reqwest::Client::new();
    let get = |url: &reqwest::Url, path: &str, token| {
        http.get(url.join(path).unwrap()).bearer_auth(token).send()
    };
    for url in &urls {
        wait_until_ready(url).await;
        let document: Value = get(url, "openapi.json", TOKEN).await.unwrap().json().await.unwrap();
        let routes = document["paths"].as_object().unwrap().keys().map(String::as_str);
        for route in routes.chain(["/openapi.json", "/unknown"]) {
            let segments = route.split('/').map(|part| if part.contains('{') { "1" } else { part });
            let path = segments.collect::<Vec<_>>().join("/");
            for token in [TOKEN, "wrong"] {
                let reply = get(url, &path, token).await.unwrap();
                let header = reply.headers().get("cache-control");
                assert!(header.is_some_and(|value| value == "no-store"), "{reply:?}");
            }
        }
    }
    let mirror =
        NodeClient::new(urls[1].as_str().replace("//", &format!("//{TOKEN}@")).parse().unwrap())
            .unwrap();
    retry_while_behind(|| mirror.get_checkpoint(CheckpointNumber(1))).await;
    let stream = get(&urls[1], "v1/checkpoints/stream?from=1", TOKEN).await.unwrap();
    assert_eq!(stream.headers()["x-accel-buffering"], "no");
}
