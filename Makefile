# The benchmark is its own Go module, so that its peers' libraries stay out of the product's.
MODULES := . bench

.PHONY: build test lint release

build:
	CGO_ENABLED=0 go build -o bin/hivelane ./cmd/hivelane

# The simulations and the model checker share nothing between goroutines, so the race detector would only slow them down.
SINGLE_THREADED := /internal/(testing/sim|broker/replica/model|peer/trunk)$$

# cmd/hivelane/default.pgo would make these compile every dependency a second time.
test lint: export GOFLAGS += -pgo=off

test:
	go test -race -timeout 30m $$(go list ./... | grep -vE '$(SINGLE_THREADED)')
	go test -tags invariants -timeout 30m $$(go list ./... | grep -E '$(SINGLE_THREADED)')
	go test -C bench -race ./...

# The limit of 120 columns applies to the lines that have changed since the commit that introduced it.
LINE_LENGTH_FLAGS := --enable-only lll --new-from-rev d4d5e483

# Needs golangci-lint, flake8, mypy, shellcheck, promtool and `npm ci`; .ci/run installs them.
lint:
	for module in $(MODULES); do (cd $$module && golangci-lint run ./...) || exit 1; done
	for module in $(MODULES); do (cd $$module && golangci-lint run $(LINE_LENGTH_FLAGS) ./...) || exit 1; done
	npm run lint
	flake8 --max-line-length 120 internal/gateway/mqtt/testdata examples/driver journal/experiments
	mypy --strict --ignore-missing-imports --cache-dir /dev/null internal/gateway/mqtt/testdata examples/driver journal/experiments
	git grep -lI -E '^#!/(usr/)?bin/(env )?(ba)?sh' | xargs shellcheck
	promtool test rules deploy/monitoring/alerts_test.yml

# Writes the archives and their checksums to dist/. VERSION defaults to the nearest v* tag.
release:
	deploy/build-release.sh dist $(VERSION)
