.PHONY: build demo test lint test-dependencies

build:
	@scripts/install-dependencies runtime
	cargo build --release --locked

demo: build
	target/release/shadowtee demo

test-dependencies:
	@scripts/install-dependencies test

test: build test-dependencies
	cargo test --workspace --locked --no-fail-fast

lint: test-dependencies
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	shellcheck .ci/run scripts/*
