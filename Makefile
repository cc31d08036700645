.PHONY: build demo test lint test-dependencies

build:
	@scripts/install-dependencies runtime
	cargo build --release --locked

demo: build
	target/release/shadowtee demo

test-dependencies:
	@scripts/install-dependencies test
	@scripts/install-test-packages
	@scripts/install-newest-postgresql

test: build test-dependencies
	cargo test --workspace --locked --no-fail-fast

lint: test-dependencies
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	.tools/python/bin/ruff check
	.tools/python/bin/ruff format --check
	.tools/node/node_modules/.bin/eslint
	shellcheck .ci/run scripts/* crates/shadowtee/tests/languages/programs/start_production
