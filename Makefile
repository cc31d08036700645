.PHONY: case-test latency-check deploy-test cgroup-test baseline deb soak accuracy fault-test format-test upgrade-test promise-check bench bench-build bench-gateway build demo test lint test-dependencies

FAULT_TEST = PYTHONPATH=tests .tools/python/bin/python -B -m faults
FORMAT_TEST = SHADOWTEE_LOG=error PYTHONPATH=tests unshare --net python3 -B -m formats
CASE_TEST = python3 -B tests/cases/run.py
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

test: build test-dependencies
	cargo test --workspace --locked --no-fail-fast
	PYTHONPATH=tests/accuracy .tools/python/bin/python -B -m unittest test_scoring
	$(FORMAT_TEST)
	$(FAULT_TEST) --size short
	PYTHONPATH=tests .tools/python/bin/python -B tests/accuracy/run.py --short
	$(CASE_TEST)

case-test: build test-dependencies
	@scripts/build-previous-release
	@scripts/build-previous-release 1932c43 release-1932c43
	@$(CASE_TEST) --extended $(ARGUMENTS)

format-test: build
	@$(FORMAT_TEST) $(ARGUMENTS)

upgrade-test: build test-dependencies
	@scripts/build-previous-release
	@scripts/build-previous-release 1932c43 release-1932c43
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade $(ARGUMENTS)
	@PYTHONPATH=tests unshare --net python3 -B -m upgrade --old-directory .tools/release-1932c43 $(ARGUMENTS)

bench-build:
	@scripts/install-dependencies bench
	@scripts/install-test-packages python
	$(BENCH_BUILD)

bench: bench-build
	@$(BENCH_BUILD) --quiet --message-format=json | PYTHONPATH=benches python3 -B benches/run_all.py $(ARGUMENTS)

bench-gateway: bench-build
	@PYTHONPATH=benches python3 -B -m gateway $(ARGUMENTS)

accuracy: build test-dependencies
	@PYTHONPATH=tests .tools/python/bin/python tests/accuracy/run.py $(ARGUMENTS)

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

lint: test-dependencies
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	.tools/python/bin/ruff check
	.tools/python/bin/ruff format --check
	.tools/python/bin/mypy --strict benches
	.tools/python/bin/mypy --strict tests/faults tests/formats tests/upgrade
	.tools/python/bin/mypy --strict tests/promises tests/deploy
	MYPYPATH=tests .tools/python/bin/mypy --strict --follow-imports=silent tests/accuracy/*.py tests/accuracy/delivery
	.tools/node/node_modules/.bin/eslint
	shellcheck .ci/run scripts/* crates/shadowtee/tests/languages/programs/start_production
