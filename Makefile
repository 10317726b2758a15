.PHONY: attacks build demo lint test

build:
	cargo build --locked --workspace --release

demo: build
	target/release/quorumsync-harness run scenarios/demo.toml

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- --deny warnings

test:
	cargo test --locked --workspace

# Each Byzantine behavior alone and all together, at 10 and at 40 authorities: about 20 minutes.
attacks:
	cargo test --locked --workspace --tests -- --ignored --nocapture --test-threads 1 attacks::
