PREFIX ?= /usr/local
# zsh and dash do not expand the tilde in the argument PREFIX=~/DIR.
INSTALL_DIRECTORY := $(if $(filter ~ ~/%,$(firstword $(PREFIX))),$(HOME)$(patsubst ~%,%,$(PREFIX)),$(PREFIX))/bin
BINARIES := segue segue-gen1 seguectl segue-dev
PLATFORM := $(shell go env GOOS)-$(shell go env GOARCH)
ARCHIVE := segue-$(PLATFORM)
VERIFY_FLAGS ?= --seed-count 2 --duration 30s
# The releases that run beside this checkout, and those of which only the stored data is supported.
FROM ?= d58eb8872aaae3a95abeead78889360776c828a7 cb30d00ba9b08d983ca8406c9f36126bb1b2d062 \
	5ea03d12130ee4f1f74f9cdd57182ebd3c466611 72255493c306c19cf8e591425609eba2dccd5c49 \
	aa75b5b01e63bfb67bec3bc45e56ef954ae0e883 227ae26632cb645fced35fdb9ffae05628fe3469 \
	b09d740b3cf5032f55ea787b9a93deed0c0be132
UNSUPPORTED_RELEASES := fe14de3114822d6cff8c0f9b09eea5534e6c4541 a3fa6a53a641f1c5e293a547cb5473943cdee32f
RELEASES_DIRECTORY := .cache/releases
# A branch name is resolved, so that the binaries of its earlier commit are not reused.
list_release_binaries = $(foreach commit,$(1),$(RELEASES_DIRECTORY)/$(shell git rev-parse --short=7 $(commit))/bin)
# Each of these tests for about a minute or more: ivf trains indexes, and the others wait for real timeouts.
SLOW_PACKAGES := cluster/node|role/proxy|search/ivf|storage/wal
# Each of these tests for minutes on one core under the race detector, so they start first.
SLOW_RACE_PACKAGES := $(addprefix ./internal/,search/ivf control/maintenance query/shard storage/wal)
RACE_PACKAGES ?= $(SLOW_RACE_PACKAGES) ./internal/... ./cmd/...
VENV := .venv
TOOLS := $(CURDIR)/.cache/tools
CLIENTS := .cache/pymilvus2/installed .cache/pymilvus3/installed test/clients/node/node_modules/.package-lock.json .cache/java/compiled

.PHONY: help verify verify-secure test-broken-builds fixtures test-cross-version build demo test test-fast test-race test-clients build-clients test-clients-current test-clients-pymilvus2 test-clients-slow build-releases test-kubernetes test-known-bugs lint format generate install dist clean

help: ## List the targets.
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "%-20s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

build: ## Build the four binaries in bin/.
	CGO_ENABLED=0 go build -trimpath -o bin/ $(addprefix ./cmd/,$(BINARIES))

demo: build ## Upgrade a local cluster under load and check every answer.
	bin/segue-dev bench --scenario demo

# The cluster tests build the servers themselves, so Go's test cache would not notice a change in one.
test: build ## Run the unit, property and multi-process tests.
	go test -count=1 -timeout 20m ./...

test-fast: ## Run the unit and property tests, except those of SLOW_PACKAGES, in under a minute.
	go test -short $$(go list ./cmd/... ./internal/... ./test/docs | grep -vE '/($(SLOW_PACKAGES))$$')

verify: build ## Check the promises under faults, with fresh seeds; see docs/reference/guarantees.md.
	bin/segue-dev verify $(VERIFY_FLAGS)
	bin/segue-dev verify --features --duration 30s

verify-secure: build ## Run one seed of verify with tokens and TLS.
	bin/segue-dev verify --secure --duration 30s

test-broken-builds: ## Show that verify detects servers with deliberate defects (about 1 core per defect).
	go test -tags brokenbuilds -count=1 -v -timeout 90m ./test/brokenbuilds

test-race: ## Run the unit and property tests under the race detector (needs a C compiler).
	go test -race -short -timeout 30m $(RACE_PACKAGES)

test-clients: test-clients-current test-clients-pymilvus2 ## Test with the unmodified Milvus clients (needs Python 3.11, Node 20, Java 17, Maven and curl; one test needs nginx).

build-clients: $(CLIENTS)
	CGO_ENABLED=0 go -C test/clients/go build -o $(CURDIR)/bin/go-client-test .

# Each worker starts clusters of its own.
test-clients-current: build build-clients
	.cache/pymilvus3/bin/pytest -q -n 3 --dist worksteal --durations 10 test/clients/python -m "not slow"

test-clients-pymilvus2: build build-clients
	.cache/pymilvus2/bin/pytest -q test/clients/python -m "pymilvus and not slow"

test-clients-slow: build build-clients ## Upgrade under the clients with the default wait for iterators (about 9 minutes).
	.cache/pymilvus3/bin/pytest -q test/clients/python -m slow

test-known-bugs: build build-releases $(CLIENTS) ## Show the known issues as expected failures (needs what test-clients does, Linux, minio and what test-kubernetes does).
	go test -count=1 -v -run '^TestKnownBug' $$(git grep -l '^func TestKnownBug' '*.go' | xargs -n 1 dirname | sort -u | sed 's|^|./|')
	.cache/pymilvus3/bin/pytest -q -r fExX -n 6 test/knownbugs

test-kubernetes: ## Test the Helm chart (needs kube-apiserver, kube-controller-manager, kubectl and helm).
	kube-apiserver --version
	go test -count=1 -v -run Kubernetes ./test/cluster

build-releases:
	$(MAKE) $(call list_release_binaries,$(FROM) $(UNSUPPORTED_RELEASES))

test-cross-version: build-releases ## Test with the servers of each release; FROM=<commit> replaces those that run beside this one (needs git).
	set -e; for directory in $(call list_release_binaries,$(FROM)); do \
	echo "Testing beside $$directory"; \
	SEGUE_PREVIOUS_BIN_DIRECTORY="$(CURDIR)/$$directory" \
	SEGUE_UNSUPPORTED_BIN_DIRECTORIES="$$(printf '$(CURDIR)/%s:' $(call list_release_binaries,$(UNSUPPORTED_RELEASES)))" \
	go test -count=1 -v -timeout 30m -run '(Previous|Unsupported|Every)Release' ./test/cluster; \
	done

fixtures: ## Create the bucket in test/fixtures for a generation that has none.
	SEGUE_CREATE_FIXTURES=1 go test -count=1 -run TestCreateMissingFixtures ./test/cluster

lint: $(TOOLS)/golangci-lint $(VENV)/installed ## Check the references of the docs, and run golangci-lint, ruff and mypy.
	go test -count=1 ./test/docs
	$(TOOLS)/golangci-lint run ./...
	cd test/clients/go && $(TOOLS)/golangci-lint run ./...
	$(VENV)/bin/ruff check .
	$(VENV)/bin/mypy --ignore-missing-imports --disallow-untyped-defs $$(git ls-files '*.py' ':!test/knownbugs/cases')

format: $(TOOLS)/golangci-lint ## Format the Go code; repeat it if lint still reports a long line.
	$(TOOLS)/golangci-lint fmt

generate: $(TOOLS)/buf ## Regenerate the protobuf code and the SIMD kernels.
	PATH="$(TOOLS):$$PATH" buf generate
	go generate ./...

install: build ## Install the binaries in PREFIX/bin.
	install -d "$(INSTALL_DIRECTORY)"
	install $(addprefix bin/,$(BINARIES)) "$(INSTALL_DIRECTORY)"
	@case ":$$PATH:" in *":$(INSTALL_DIRECTORY):"*) ;; *) echo "Add $(INSTALL_DIRECTORY) to PATH." ;; esac

dist: build ## Build a release archive in dist/.
	rm -rf dist/$(ARCHIVE)
	mkdir -p dist/$(ARCHIVE)/bin
	cp $(addprefix bin/,$(BINARIES)) dist/$(ARCHIVE)/bin
	cp -R README.md CHANGELOG.md docs deploy examples journal dist/$(ARCHIVE)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -rf dist/$(ARCHIVE)

clean: ## Remove build outputs and installed tools.
	rm -rf bin dist .cache $(VENV) test/clients/node/node_modules

$(RELEASES_DIRECTORY)/%/bin:
	directory=$$(mktemp -d) && trap 'rm -rf "$$directory"' EXIT && \
	git archive -o "$$directory/source.tar" "$*" && tar -xf "$$directory/source.tar" -C "$$directory" && \
	CGO_ENABLED=0 go -C "$$directory" build -trimpath -o bin/ ./cmd/segue ./cmd/segue-gen1 ./cmd/seguectl && \
	mkdir -p $(@D) && mv "$$directory/bin" $@

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(TOOLS) go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@v1.75.0

$(VENV)/installed: requirements-dev.txt
	python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet -r requirements-dev.txt
	touch $@

.cache/pymilvus%/installed: test/clients/python/requirements-pymilvus%.txt
	python3 -m venv --clear $(@D)
	$(@D)/bin/pip install --quiet --no-deps --no-compile -r $<
	touch $@

test/clients/node/node_modules/.package-lock.json: test/clients/node/package-lock.json
	cd test/clients/node && npm ci --ignore-scripts --no-audit --no-fund

.cache/java/installed: test/clients/java/pom.xml
	rm -rf $(@D)
	mvn --quiet --batch-mode --file $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$(@D)/libraries
	touch $@

.cache/java/compiled: .cache/java/installed $(wildcard test/clients/java/*.java)
	javac -proc:none -cp '$(@D)/libraries/*' -d $(@D)/classes test/clients/java/*.java
	touch $@
