.PHONY: application-test case-test latency-check deploy-test cgroup-test baseline deb soak accuracy fault-test format-test upgrade-test promise-check bench bench-build bench-gateway bench-replay build demo test test-build lint lint-rust lint-scripts test-dependencies

FAULT_TEST = PYTHONPATH=tests .tools/python/bin/python -B -m faults
FORMAT_TEST = SHADOWTEE_LOG=error PYTHONPATH=tests unshare --net python3 -B -m formats
BENCH_BUILD = cargo build --release --locked --workspace --lib --bins --example http_load \
	--bench copy --bench shedding --bench capture_path --bench replay

build:
	@scripts/install-dependencies runtime
	cargo build --release --locked

demo: build
	target/release/shadowtee demo

baseline: build
	target/release/shadowtee-example baseline $(ARGUMENTS)

deb: build
	scripts/build-debian-package

test-dependencies:
	@scripts/install-dependencies test
	@scripts/install-test-packages
	@scripts/install-newest-servers

test-build:
	cargo build --workspace --locked --lib --bins --tests --examples

test:
	@scripts/install-dependencies runtime
	@python3 -B tests/run_all.py $(ARGUMENTS)

case-test: test-dependencies test-build
	@scripts/build-previous-release
	@scripts/build-previous-release 1932c43 release-1932c43
	@scripts/build-previous-release aca739b5 release-aca739b5
	@cd tests/cases && ../../.tools/python/bin/python -B -m pytest --extended $(ARGUMENTS)

format-test: build
	@$(FORMAT_TEST) $(ARGUMENTS)

upgrade-test: build test-dependencies
	@scripts/build-previous-release
	@scripts/build-previous-release 1932c43 release-1932c43
	@scripts/build-previous-release aca739b5 release-aca739b5
	@scripts/build-previous-release 19d0f66c release-19d0f66c
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade $(ARGUMENTS)
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade --old-directory .tools/release-1932c43 $(ARGUMENTS)
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade --old-directory .tools/release-aca739b5 $(ARGUMENTS)
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade --old-directory .tools/release-19d0f66c $(ARGUMENTS)

bench-build:
	@scripts/install-dependencies bench
	@scripts/install-test-packages python
	$(BENCH_BUILD)

bench: bench-build
	@$(BENCH_BUILD) --quiet --message-format=json | PYTHONPATH=benches python3 -B benches/run_all.py $(ARGUMENTS)

bench-gateway: bench-build
	@PYTHONPATH=benches python3 -B -m gateway $(ARGUMENTS)

bench-replay: build
	@scripts/install-dependencies bench
	@scripts/install-test-packages python
	@PYTHONPATH=benches:tests:tests/accuracy .tools/python/bin/python -B -m replay $(ARGUMENTS)

accuracy: build test-dependencies
	@PYTHONPATH=tests .tools/python/bin/python tests/accuracy/run.py $(ARGUMENTS)

application-test: build test-dependencies
	@scripts/install-applications
	@PYTHONPATH=benches:tests:tests/accuracy .tools/python/bin/python -B tests/applications/run.py $(ARGUMENTS)

soak: build test-dependencies
	@PYTHONPATH=tests:tests/accuracy .tools/python/bin/python tests/soak/run.py $(ARGUMENTS)

fault-test: build test-dependencies
	@$(FAULT_TEST) $(ARGUMENTS)

promise-check: build test-dependencies
	@PYTHONPATH=tests .tools/python/bin/python -B -m promises $(ARGUMENTS)

latency-check: build
	@PYTHONPATH=tests unshare --net sh -c 'ip link set lo up && python3 -B -m promises.latency'

deploy-test: build
	@scripts/install-dependencies deploy
	@scripts/install-deploy-tools
	@PATH="$(CURDIR)/target/release:$(CURDIR)/.tools/deploy/bin:$$PATH" PYTHONPATH=tests unshare --net python3 -B -m deploy

cgroup-test:
	@scripts/install-dependencies runtime
	@scripts/test-cgroups

lint: lint-rust lint-scripts

# In its own target directory, Clippy does not wait for the lock of a concurrent build.
lint-rust:
	@scripts/install-dependencies runtime
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --target-dir target/clippy \
		--config 'profile.dev.package."*".opt-level=0' -- -D warnings

lint-scripts: test-dependencies
	.tools/python/bin/ruff check
	.tools/python/bin/ruff format --check
	.tools/python/bin/mypy --strict --exclude benches/replay benches
	MYPYPATH=tests:tests/accuracy .tools/python/bin/mypy --strict --follow-imports=silent benches/replay
	.tools/python/bin/mypy --strict tests/faults tests/formats tests/upgrade
	.tools/python/bin/mypy --strict tests/promises tests/deploy tests/run_all.py
	MYPYPATH=tests .tools/python/bin/mypy --strict --follow-imports=silent tests/accuracy/*.py tests/accuracy/delivery
	MYPYPATH=benches:tests:tests/accuracy .tools/python/bin/mypy --strict --follow-imports=silent tests/applications/*.py tests/applications/*_shop/*.py
	.tools/node/node_modules/.bin/eslint
	shellcheck .ci/run scripts/* crates/shadowtee/tests/languages/programs/start_production
