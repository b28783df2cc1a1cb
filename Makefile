# Every target installs the packages that it needs. docs/testing.md lists the targets.
JOBS ?= $(shell nproc)
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING
export PATH := $(CURDIR)/build/node/node_modules/.bin:$(PATH)

.PHONY: build package package-typescript install typescript contracts web demo build-tests test test-sanitize test-thread fuzz simulate lint format clean

build:
	@scripts/install-packages build
	@$(CONFIGURE) -B build/release
	@cmake --build build/release -j $(JOBS) --target tuvalo

demo: build
	@build/release/bin/tuvalo demo

node_modules/.package-lock.json: package-lock.json
	@scripts/install-node
	@npm ci --ignore-scripts --loglevel error

typescript: node_modules/.package-lock.json
	@scripts/install-packages build
	@npm run --silent build

# What `tuvalo contract deploy` and `tuvalo devnet up --bridge` need.
contracts: build/contracts/TuvaloBridge.hex
build/contracts/TuvaloBridge.hex: node_modules/.package-lock.json $(wildcard contracts/*)
	@node contracts/build.js build/contracts

# The trading page, for any static host and for `tuvalo devnet up --page`.
web: typescript
	@node web/build.js build/web

package: build web contracts
	@scripts/install-packages package
	@scripts/package build/release build/package

package-typescript: typescript
	@mkdir -p build/package/npm
	@npm pack --silent --workspace sdk/typescript --pack-destination build/package/npm

PREFIX ?= /usr/local
install: build
	cmake --install build/release --prefix $(PREFIX)

build/tools/promtool:
	@scripts/install-promtool

build-tests: web contracts build/tools/promtool
	@scripts/install-packages build test package
	@$(CONFIGURE) -B build/release -DTUVALO_TESTS=ON
	@cmake --build build/release -j $(JOBS)

test: build-tests
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

# docs/testing.md explains these three. The first two share one build.
CONFIGURE_CLANG = $(CONFIGURE) -DCMAKE_CXX_COMPILER=clang++-19 -DTUVALO_TESTS=ON
CONFIGURE_SANITIZE = $(CONFIGURE_CLANG) -B build/sanitize -DTUVALO_SANITIZE=address,undefined,fuzzer-no-link
export UBSAN_OPTIONS ?= print_stacktrace=1

test-sanitize:
	@scripts/install-packages build test
	@$(CONFIGURE_SANITIZE)
	@cmake --build build/sanitize -j $(JOBS) --target unit_tests
	ctest --test-dir build/sanitize -j $(JOBS) --output-on-failure -L unit

fuzz:
	@scripts/install-packages build test
	@$(CONFIGURE_SANITIZE)
	@cmake --build build/sanitize -j $(JOBS) --target fuzz
	JOBS=$(JOBS) scripts/fuzz build/sanitize $(FUZZ_TARGETS)

THREAD_TESTS ?= ^system
test-thread:
	@scripts/install-packages build test
	@$(CONFIGURE_CLANG) -B build/thread -DTUVALO_SANITIZE=thread
	@cmake --build build/thread -j $(JOBS) --target system_test
	TSAN_OPTIONS=suppressions=$(CURDIR)/tests/thread_sanitizer.supp \
	  ctest --test-dir build/thread -j $(JOBS) --output-on-failure -R '$(THREAD_TESTS)' -E FloodTest

# docs/simulator.md explains the variables.
SEED ?= 0
COUNT ?= 1
LAYER ?= cluster
simulate:
	@scripts/install-packages build test
	@$(CONFIGURE) -B build/release -DTUVALO_TESTS=ON
	@cmake --build build/release -j $(JOBS) --target simulate
	build/release/bin/simulate --layer $(LAYER) --seed $(SEED) --count $(COUNT) --jobs $(JOBS) $(if $(VERBOSE),--verbose)

# clang-tidy cannot read g++'s precompiled headers, so it gets a configuration without them.
lint: typescript
	@scripts/install-packages build test lint
	@$(CONFIGURE) -B build/lint -DTUVALO_TESTS=ON -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
	scripts/write-journal-index | diff journal/README.md -
	JOBS=$(JOBS) scripts/lint
	npm run --silent lint

format: node_modules/.package-lock.json
	@scripts/install-packages lint
	git ls-files '*.cpp' '*.hpp' | xargs clang-format-19 -i
	npm run --silent format
	scripts/write-journal-index >journal/README.md

clean:
	rm -rf build node_modules sdk/typescript/dist
