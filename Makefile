VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
ARCHIVE := quorumsync-$(VERSION)-$(shell uname -m)-linux
VENV := target/venv
SEAWEEDFS := target/seaweedfs

.PHONY: attacks build build-tests demo dist install-python lint test test-docs test-s3 test-upgrade

build:
	cargo build --locked --workspace --release

demo: build
	target/release/quorumsync-harness run scenarios/demo.toml

dist: build
	mkdir -p dist
	tar --create --gzip --file dist/$(ARCHIVE).tar.gz \
		--transform 's,^target/release,bin,;s,^,$(ARCHIVE)/,' \
		target/release/quorumsync target/release/quorumsync-harness \
		README.md CHANGELOG.md deploy docs examples journal scenarios

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- --deny warnings
	for bug in planted-bugs/*.patch crates/cli/tests/next-release/*.patch; do patch --dry-run --force --silent -p1 <$$bug || exit; done

# The binaries and the tests, with the same features as in `make test`.
build-tests:
	cargo build --locked --workspace --bins --tests

# Property tests repeat exactly; pass another seed to explore.
test: export PROPTEST_RNG_SEED ?= 1
test:
	cargo test --locked --workspace
	$(MAKE) test-s3

# Takes a second build, so it is not part of `make test`.
test-upgrade:
	crates/cli/tests/next-release/run

$(VENV)/installed: tests/requirements.txt
	python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --requirement $<
	touch $@

# Builds the Python package as a user does, in a target directory that no other build locks.
install-python: $(VENV)/installed
	CARGO_TARGET_DIR=$(abspath target/python) $(VENV)/bin/pip install --quiet --force-reinstall crates/python

# Tests the Python package, docs/, examples/, deploy/ and the OpenAPI document against real nodes.
# Needs Python 3.11 with venv, curl, jq, openssl and prometheus.
test-docs: export PATH := $(abspath $(VENV)/bin):$(abspath target/debug):$(PATH)
test-docs: install-python build-tests
	$(VENV)/bin/ruff check
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/mypy --strict crates/python/python examples scripts tests
	$(VENV)/bin/stubtest quorumsync._native
	$(VENV)/bin/pytest tests

$(SEAWEEDFS)/bin/weed:
	micromamba create --yes --quiet --prefix $(abspath $(SEAWEEDFS)) --channel conda-forge seaweedfs=4.18

# Tests archives against a real S3-compatible server on loopback. Needs micromamba.
test-s3: export PATH := $(abspath $(SEAWEEDFS)/bin):$(PATH)
test-s3: $(SEAWEEDFS)/bin/weed
	cargo test --locked --workspace --test cli -- --ignored s3::

# Each Byzantine behavior alone and all together, at 10 and at 40 authorities: about 20 minutes.
attacks:
	cargo test --locked --workspace --tests -- --ignored --nocapture --test-threads 1 attacks::
