.PHONY: build demo lint test

build:
	cargo build --locked --workspace --release

demo: build
	target/release/quorumsync-harness run scenarios/demo.toml

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- --deny warnings

test:
	cargo test --locked --workspace
