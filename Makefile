# Every target installs the packages that it needs. README.md lists the targets.
JOBS ?= $(shell nproc)
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING

.PHONY: build demo build-tests test lint format clean

build:
	@scripts/install-packages build
	@$(CONFIGURE) -B build/release
	@cmake --build build/release -j $(JOBS) --target tuvalo

demo: build
	@build/release/bin/tuvalo demo

build-tests:
	@scripts/install-packages build test
	@$(CONFIGURE) -B build/release -DTUVALO_TESTS=ON
	@cmake --build build/release -j $(JOBS)

test: build-tests
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

lint: build-tests
	@scripts/install-packages lint
	JOBS=$(JOBS) scripts/lint

format:
	@scripts/install-packages lint
	git ls-files '*.cpp' '*.hpp' | xargs clang-format-19 -i

clean:
	rm -rf build
