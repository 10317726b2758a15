//! Proxies, trusted certificates and the terminal in a client's environment.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use serde_json::json;
use tempfile::TempDir;

use crate::fixture::{create_command, run_command};

/// Returns the address of a server that refuses every request with `message`.
fn start_server(message: &str) -> String {
    serve_reply(503, json!({ "code": "behind", "message": message }))
}

fn serve_reply(status_code: u16, body: serde_json::Value) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = write!(stream, "HTTP/1.0 {status_code} \r\n\r\n{body}");
        }
    });
    address
}

#[test]
fn a_token_never_goes_to_a_proxy_in_plain_text() {
    let (node, proxy) = (start_server("from the node"), start_server("from the proxy"));
    for variable in ["http_proxy", "ALL_PROXY"] {
        let mut command = create_command(&format!("evidence list http://token@{node}"));
        let result = run_command(command.env_clear().env(variable, format!("http://{proxy}")));
        assert_eq!(result.unwrap_err(), "error: from the node\n");
    }
}

#[test]
fn plain_http_needs_no_trusted_certificates() {
    let (node, directory) = (start_server("from the node"), TempDir::new().unwrap());
    let mut command = create_command(&format!("evidence list http://{node}"));
    let result = run_command(command.env_clear().env("SSL_CERT_DIR", directory.path()));
    assert_eq!(result.unwrap_err(), "error: from the node\n");
}

#[test]
fn json_output_escapes_control_characters_beyond_ascii() {
    let status = json!({
        "ledger_id": "0".repeat(64),
        "node": "mirror-0",
        "zone": "\u{9b}2J",
        "version": "",
        "stored_through": 0,
        "lag_ms": 0,
        "warnings": [],
        "sync": quorumsync_types::SyncStatus::default(),
    });
    let arguments = format!("status --json http://{}", serve_reply(200, status));
    let output = run_command(&mut create_command(&arguments)).unwrap();
    assert!(output.contains(r#""zone": "\u009b2J""#), "{output:?}");
}
