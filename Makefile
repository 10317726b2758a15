VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
ARCHIVE := quorumsync-$(VERSION)-$(shell uname -m)-linux

.PHONY: attacks build demo dist lint test

build:
	cargo build --locked --workspace --release

demo: build
	target/release/quorumsync-harness run scenarios/demo.toml

dist: build
	mkdir -p dist
	tar --create --gzip --file dist/$(ARCHIVE).tar.gz \
		--transform 's,^target/release,bin,;s,^,$(ARCHIVE)/,' \
		target/release/quorumsync target/release/quorumsync-harness \
		README.md deploy docs examples scenarios

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- --deny warnings

test:
	cargo test --locked --workspace

# Each Byzantine behavior alone and all together, at 10 and at 40 authorities: about 20 minutes.
attacks:
	cargo test --locked --workspace --tests -- --ignored --nocapture --test-threads 1 attacks::
