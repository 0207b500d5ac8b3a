PREFIX ?= /usr/local
BINARIES := segue segue-gen1 seguectl segue-dev
PLATFORM := $(shell go env GOOS)-$(shell go env GOARCH)
ARCHIVE := segue-$(PLATFORM)
VENV := .venv
TOOLS := $(CURDIR)/.cache/tools

.PHONY: help fixtures test-cross-version build demo test test-race test-clients lint generate install dist clean

help: ## List the targets.
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "%-20s %s\n", $$1, $$2}' $(MAKEFILE_LIST)

build: ## Build the four binaries in bin/.
	CGO_ENABLED=0 go build -trimpath -o bin/ $(addprefix ./cmd/,$(BINARIES))

demo: build ## Upgrade a local cluster under load and check every answer.
	bin/segue-dev bench --scenario demo

test: build ## Run the unit, property and multi-process tests.
	go test -timeout 20m ./...

test-race: ## Run the unit and property tests under the race detector (needs a C compiler).
	go test -race -short -timeout 30m ./internal/... ./cmd/...

test-clients: build $(VENV)/installed ## Test with the unmodified Milvus clients (needs Python 3.10 or later).
	$(VENV)/bin/pytest -q test/clients/python

test-cross-version: ## Upgrade a loaded cluster from the servers of FROM=<commit> (needs git).
	@test -n "$(FROM)" || { echo "usage: make test-cross-version FROM=<commit>" >&2; exit 2; }
	directory=$$(mktemp -d) && trap 'rm -rf "$$directory"' EXIT && \
	git archive -o "$$directory/source.tar" "$(FROM)" && tar -xf "$$directory/source.tar" -C "$$directory" && \
	CGO_ENABLED=0 go -C "$$directory" build -trimpath -o bin/ ./cmd/segue ./cmd/segue-gen1 && \
	SEGUE_PREVIOUS_BIN_DIRECTORY="$$directory/bin" go test -count=1 -v -run PreviousRelease ./test/cluster

fixtures: ## Replace the frozen buckets and protobuf descriptors in test/fixtures.
	SEGUE_WRITE_FIXTURES=1 go test -count=1 -run TestWriteFixtures ./test/cluster ./test/fixtures

lint: $(TOOLS)/golangci-lint $(VENV)/installed ## Run golangci-lint, ruff and mypy.
	$(TOOLS)/golangci-lint run ./...
	$(VENV)/bin/ruff check .
	sources=$$(git ls-files '*.py' | grep -v '^test/'); [ -z "$$sources" ] || $(VENV)/bin/mypy $$sources

generate: $(TOOLS)/buf ## Regenerate the protobuf code and the SIMD kernels.
	PATH="$(TOOLS):$$PATH" buf generate
	go generate ./...

install: build ## Install the binaries in PREFIX/bin.
	install -d "$(PREFIX)/bin"
	install $(addprefix bin/,$(BINARIES)) "$(PREFIX)/bin"

dist: build ## Build a release archive in dist/.
	rm -rf dist/$(ARCHIVE)
	mkdir -p dist/$(ARCHIVE)/bin
	cp $(addprefix bin/,$(BINARIES)) dist/$(ARCHIVE)/bin
	cp -R README.md CHANGELOG.md docs deploy dist/$(ARCHIVE)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -rf dist/$(ARCHIVE)

clean: ## Remove build outputs and installed tools.
	rm -rf bin dist .cache $(VENV)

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
