# Every target installs what it is missing: Debian packages by name, and everything else under .cache/.
# Sandboxes need root, so `demo`, `test` and `faults` do too.

SHELL := bash
.SHELLFLAGS := -euo pipefail -c
.DELETE_ON_ERROR:

TOOLS := $(CURDIR)/.cache/bin
VENV := $(CURDIR)/.cache/venv
HARBOR_VENV := $(CURDIR)/.cache/frameworks/pinned-harbor
VERIFIERS_VENV := $(CURDIR)/.cache/frameworks/pinned-verifiers
E2B_JS := sdk/python/tests/e2b_js
export PATH := $(TOOLS):$(PATH)

GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
GENERATORS := github.com/bufbuild/buf/cmd/buf@v1.75.0 google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1

RUN_PACKAGES := mmdebstrap debian-archive-keyring e2fsprogs
TEST_PACKAGES := $(RUN_PACKAGES) chromium gcc libc6-dev git python3 python3-venv postgresql redis-tools tmux vim make nodejs default-jdk-headless
TEST_PACKAGES += ca-certificates docker-registry fakeroot iproute2 lsof maven nftables openssh-client psmisc python3-pip runc unzip
TEST_PACKAGES += gdb time valgrind musl-tools python3-psutil python3-pytest python3-ipykernel python3-numpy $(if $(shell command -v npm),,npm)
TEST_PACKAGES += $(if $(shell command -v docker),,docker.io)
TORTURE_PACKAGES := $(TEST_PACKAGES) bzip2 cargo inotify-tools junit4 jupyter-notebook libsurefire-java screen strace

STOCK_PACKAGES := $(RUN_PACKAGES) openssh-client python3

.PHONY: build release stock upgrade quick test test-changed stress record budgets test-go test-python test-frameworks test-frameworks-newest demo faults faults-slow known promises random torture parity zdtm soak model lint lint-providers generate clean linter minio venv npm run-deps test-deps

build:
	CGO_ENABLED=0 go build -o bin/forkyard ./cmd/forkyard

demo: run-deps build
	@scripts/demo.sh

# The packages beneath internal/sandbox make namespaces and mounts, and those under test/ start clusters. The rest need no root.
quick: lint
	go test $$(go list ./... | grep -vE '/test/|/internal/sandbox|/internal/host/warden') ./internal/sandbox/budget ./internal/sandbox/egress

# The suites of test/lanes/suites.go, side by side. SUITES chooses among them: `all` is what CI runs. RUN chooses tests by name.
LANES = go run ./test/lanes -run '$(RUN)' $(LANE_FLAGS)
test:
	$(LANES) $(SUITES)

# What the changes since SINCE can affect, of all that CI runs.
SINCE ?= main
test-changed:
	$(LANES) -since '$(SINCE)' all

# The tests that are new or changed since SINCE, TIMES times each, on crowded cores. With RUN, those of that name instead.
TIMES ?= 20
stress:
	$(LANES) -stress $(TIMES) $(if $(RUN),,-since '$(SINCE)') $(or $(SUITES),all)

# Replaces the record by which tests are scheduled with what a whole run of CI has printed to LOG.
record:
	grep '^cost [0-9]' '$(LOG)' | cut -c6- >.cache/durations.txt
	mv .cache/durations.txt test/lanes/durations.txt

# Counts what each operation costs now, and writes that to the budgets in test/cost. It lowers the limits on shape, and never raises one.
budgets: run-deps build
	go test -count=1 -v ./test/cost -rewrite

test-go:
	$(LANES) sandbox process kernel cli units e2e attack programs bugs cost

test-python:
	$(LANES) python

# Harbor, Inspect and verifiers, unmodified, against a running cluster.
test-frameworks:
	$(LANES) frameworks verifiers

test-frameworks-newest: test-deps build
	scripts/test-frameworks.sh newest

faults: build
	@scripts/install.sh debian $(TEST_PACKAGES)
	go test -tags ceph -count=1 -v -timeout 30m ./test/faults $(FAULT_FLAGS)

# What takes too long for CI: the chain 1,000 deep, a bug planted for each promise, clocks that jump, double faults, twelve hours later, the faults with the default lease, and the S3 client on Ceph.
faults-slow: build
	@scripts/install.sh debian $(TEST_PACKAGES)
	go test -tags ceph,slow -count=1 -v -timeout 90m ./test/faults -run 'ClocksJump|SecondFault|SlowingTheStore|LongPause|DeepChain|Planted|TwelveHours'
	go test -tags ceph,slow -count=1 -v -timeout 90m ./test/faults -lease 30s -run 'Schedule|Failover|LoseNothing|Destroyed|MidSnapshot|UnderFaults'
	go test -tags ceph -count=1 -timeout 30m ./internal/store/blob/...

# The tests of open bugs that CI leaves out. KNOWN chooses among them by name.
known: RUN = $(KNOWN)
known:
	$(LANES) known

# Every promise of test/promises/list.md that a client can see, under faults, with a new seed. It takes too long for CI.
promises:
	@scripts/install.sh debian $(TEST_PACKAGES)
	go run -tags ceph ./test/promises $(PROMISE_FLAGS)

# The .deb on Debian 13's own kernels, with systemd and cgroup v2, under QEMU. STOCK=all adds every test of internal/sandbox.
stock:
	@scripts/install.sh debian $(STOCK_PACKAGES)
	test/stock/run.sh $(STOCK)

# Upgrades a gateway and a host under load from the commit or tag FROM, and then rotates every key.
upgrade: build
	rm -rf .cache/older && git clone -q . .cache/older && git -C .cache/older checkout -q $$(git rev-parse '$(FROM)^{commit}')
	$(MAKE) -C .cache/older build
	go test -count=1 -v ./test/e2e -run EveryKeyIsRotated -upgrade-from $(CURDIR)/.cache/older/bin/forkyard

release: helm
	@scripts/install.sh debian ca-certificates e2fsprogs python3 python3-venv
	scripts/release.sh dist all

# The released image and chart on a real API server, kubelet and containerd, in namespaces and cgroups of their own.
.PHONY: kubernetes helm
kubernetes: release minio
	@scripts/install.sh debian $(RUN_PACKAGES) containerd containernetworking-plugins docker-registry gcc iproute2 libc6-dev nftables openssl runc skopeo
	@scripts/install.sh conda $(CURDIR)/.cache/kubernetes kubelet kubernetes=1.34
	deploy/etcd.sh build
	PATH=$(CURDIR)/.cache/kubernetes/bin:$(CURDIR)/.cache/helm/bin:$(CURDIR)/.cache/minio/bin:$$PATH test/kubernetes/run.sh dist

helm:
	@scripts/install.sh conda $(CURDIR)/.cache/helm helm kubernetes-helm=4.2.0

# The random tests of memory, of files, and of descriptors and process trees, on fresh seeds. `make test` has a short form of each.
RANDOM_FOR ?= 20m
random: test-deps build
	go test -count=1 -v -timeout 0 ./internal/sandbox -run RandomMemory -long $(RANDOM_FOR)
	go test -count=1 -v -timeout 0 ./test/random -rounds 60 -long $(RANDOM_FOR)

# Real programs, forked, parked and paused over 10,000 times.
torture: build
	@scripts/install.sh debian $(TORTURE_PACKAGES)
	go test -count=1 -v -timeout 90m ./test/programs -long 450

# The test suites of real projects, in a container and in sandboxes. `make test` has a short form.
parity: test-deps build
	go test -count=1 -v -timeout 90m -parallel $$((($$(nproc) + 1) / 2)) ./test/parity -long

# CRIU's tests, from a checkout of its source at CRIU. Those that need more libraries are left out.
zdtm: test-deps build
	@scripts/install.sh debian libaio-dev libcap-dev pkg-config
	-$(MAKE) -k -C '$(CRIU)/test/zdtm/static'
	go test -tags slow -count=1 -v -timeout 60m ./test/zdtm -static '$(abspath $(CRIU))/test/zdtm/static'

# A small main job for two hours, in which etcd, the store and every role must level off.
soak: run-deps build
	go test -tags slow -count=1 -v -timeout 3h -run LevelsOff ./test/soak -soak 2h

# The control plane under 300,000 sandboxes on paper hosts. `go run ./test/scale -help` lists what SCALE can hold.
.PHONY: scale
scale: build
	go run ./test/scale $(SCALE)

model:
	@scripts/install.sh debian spin gcc libc6-dev
	test/model/check.sh
	test/model/simulate.sh

RIGS := examples/train.py scripts/rig.py scripts/host_rig.py scripts/where.py $(wildcard scripts/slice*.py) $(wildcard scripts/fleet*.py) deploy/sample.py
lint: linter venv
	golangci-lint run
	cd sdk/python && $(VENV)/bin/ruff check && $(VENV)/bin/ruff format --check && $(VENV)/bin/mypy
	$(VENV)/bin/ruff check --config sdk/python/pyproject.toml $(RIGS)
	$(VENV)/bin/ruff format --check --config sdk/python/pyproject.toml $(RIGS)
	$(VENV)/bin/mypy --strict --follow-imports silent $(RIGS)

# The providers can be checked only beside their frameworks.
lint-providers:
	scripts/test-frameworks.sh pinned install
	cd sdk/python && $(HARBOR_VENV)/bin/mypy --cache-dir $(HARBOR_VENV)/mypy src/forkyard/{harbor,inspect}.py
	cd sdk/python && $(VERIFIERS_VENV)/bin/mypy --cache-dir $(VERIFIERS_VENV)/mypy src/forkyard/verifiers.py

generate:
	@scripts/install.sh go $(TOOLS) $(GENERATORS)
	buf generate

clean:
	rm -rf bin dist .cache $(E2B_JS)/node_modules

linter:
	@scripts/install.sh go $(TOOLS) $(GOLANGCI_LINT)

minio:
	@scripts/install.sh conda $(CURDIR)/.cache/minio minio minio-server=2025.01.20.14.49.07

venv: $(VENV)/ready $(VENV)/wheels/ready

npm: $(E2B_JS)/node_modules

run-deps:
	@scripts/install.sh debian $(RUN_PACKAGES)

test-deps:
	@scripts/install.sh debian $(TEST_PACKAGES)

$(VENV)/ready: sdk/python/pyproject.toml | test-deps
	python3 -m venv --clear $(VENV)
	$(VENV)/bin/pip install -q --disable-pip-version-check -e './sdk/python[test]'
	touch $@

# What a test installs in a sandbox. The base image has this machine's Debian, and so its Python.
$(VENV)/wheels/ready: $(VENV)/ready
	$(VENV)/bin/pip download -q --disable-pip-version-check --only-binary=:all: --python-version "$$(/usr/bin/python3 -V | cut -d' ' -f2)" -d $(@D) openai==3.80.0
	touch $@

# Where Node is too old for the E2B SDK, conda-forge's is installed beside it.
$(E2B_JS)/node_modules: $(E2B_JS)/package.json
	@command -v npm >/dev/null || scripts/install.sh debian nodejs npm
	cd $(E2B_JS) && npm install --silent --no-package-lock --no-audit --no-fund --no-save
	node -e 'process.exit(+(parseFloat(process.versions.node) < 22.19))' || { rm -rf $@/.node && mkdir -p $@/.bin && \
		micromamba create -y -q -r $(CURDIR)/.cache/node-packages -p $(CURDIR)/$@/.node --override-channels -c conda-forge nodejs=22.21.1 && \
		ln -sf ../.node/bin/node $@/.bin/node; }
	touch $@
