//! Settings, and which servers the S3 client contacts.

use std::{
    io::{BufRead, BufReader, ErrorKind, Write},
    net::TcpListener,
    path::Path,
    thread,
};

use quorumsync_archive::{Credentials, Location, Objects, S3Options};

use crate::fixture::CHAIN;

fn create_options(endpoint: &str) -> S3Options {
    let credentials =
        Credentials { access_key_id: "id".into(), secret_access_key: "secret".into() };
    S3Options {
        endpoint: Some(endpoint.into()),
        credentials: Some(credentials),
        ..S3Options::default()
    }
}

#[test]
fn invalid_location_is_refused_with_its_field() {
    let create_valid = || create_options("http://127.0.0.1:1");
    let spaced = Credentials { access_key_id: "i d".into(), secret_access_key: "secret".into() };
    let cases = [
        ("s3://bucket", S3Options { credentials: None, ..create_valid() }, "invalid credentials"),
        (
            "s3://bucket",
            S3Options { credentials: Some(spaced), ..create_valid() },
            "invalid credentials",
        ),
        ("s3://bucket", S3Options { endpoint: None, ..create_valid() }, "invalid endpoint"),
        (
            "s3://bucket",
            S3Options { region: Some("a\n".into()), ..create_valid() },
            "invalid region",
        ),
        ("s3://bucket", create_options("127.0.0.1:1"), "invalid endpoint"),
        ("s3://bucket", create_options("http://127.0.0.1:1/bucket"), "invalid endpoint"),
        ("s3://bucket", create_options("http://s3.invalid"), "is beyond loopback"),
        ("s3:///prefix", create_valid(), "bucket name"),
        ("s3://bucket/a/../b", create_valid(), "invalid prefix"),
        ("gs://bucket", S3Options::default(), "is not a path"),
        ("file://host/archive", S3Options::default(), "is not a local path"),
        ("~/archive", S3Options::default(), "not expanded"),
        ("", S3Options::default(), "is empty"),
        ("archive", create_valid(), "is a directory"),
    ];
    for (url, options, expected) in cases {
        let error = Location::parse(url, Path::new("/srv"), options).unwrap_err().to_string();
        assert!(error.contains(expected) && !error.contains("secret\""), "{url}: {error}");
    }
    for url in ["a b", "/srv/a b", "file:///srv/a%20b", "../srv/a b"] {
        let location = Location::parse(url, Path::new("/srv"), S3Options::default()).unwrap();
        assert_eq!(location.to_string(), "/srv/a b");
    }
}

#[test]
fn client_follows_no_redirect() {
    let [endpoint, target] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let options = create_options(&format!("http://{}", endpoint.local_addr().unwrap()));
    let reply = format!(
        "HTTP/1.1 307 Temporary Redirect\r\nlocation: http://{}/\r\ncontent-length: 0\r\n\r\n",
        target.local_addr().unwrap()
    );
    let server = thread::spawn(move || {
        let (mut stream, _) = endpoint.accept().unwrap();
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        stream.write_all(reply.as_bytes()).unwrap();
        request
    });
    let location = Location::parse("s3://bucket/prefix", Path::new(""), options).unwrap();
    let error = CHAIN.create_reader(&Objects::new(&location).unwrap()).check_marker().unwrap_err();
    assert!(error.to_string().contains("307"), "{error}");
    assert_eq!(server.join().unwrap()[0], "GET /bucket/prefix/archive.json HTTP/1.1");
    target.set_nonblocking(true).unwrap();
    assert_eq!(target.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
