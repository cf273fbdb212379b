package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/test/clustertest"
)

const recordsPackage = "forkyard.ledger.v1."

// encodedFields are the fields of bytes that hold another message.
var encodedFields = map[protoreflect.FullName]string{
	"forkyard.sandbox.State.processes": "forkyard.process.State",
	recordsPackage + "Group.kinds":     recordsPackage + "Sandbox",
	recordsPackage + "Group.owns":      recordsPackage + "Sibling",
}

// An inventory finds what a cluster has stored that a level lacks.
type inventory struct {
	t     testing.TB
	known map[storedField]string
	found map[string]bool
}

// storedBeyond lists the fields, enum values and keys in a cluster's records and saves that a level lacks. Keys are known from level.Oldest on.
func storedBeyond(t testing.TB, c *clustertest.Cluster, l level.Level) []string {
	t.Helper()
	in := &inventory{t: t, known: pinnedFields(t, l), found: map[string]bool{}}
	in.addRecords(c, max(l, level.Oldest))
	in.addSaves(c)
	return slices.Sorted(maps.Keys(in.found))
}

// expectFormatsOf fails if the release that made a level would refuse or drop anything that is stored.
func expectFormatsOf(t testing.TB, c *clustertest.Cluster, l level.Level) {
	t.Helper()
	for _, what := range storedBeyond(t, c, l) {
		t.Errorf("%s is stored at level %d, which lacks it: write it only from the level that adds it", what, l)
	}
}

func (in *inventory) addRecords(c *clustertest.Cluster, l level.Level) {
	// Each line has a key, or a prefix that ends in a slash, and the message that it holds, if any.
	text, err := os.ReadFile(fmt.Sprintf("testdata/keys-%d.txt", l))
	check(in.t, err)
	messages := map[string]string{}
	for line := range strings.Lines(string(text)) {
		key, message, _ := strings.Cut(strings.TrimSpace(line), " ")
		messages[key] = message
	}
	etcd, err := kv.Dial([]string{etcdOf(in.t, c)}, keysOf(in.t, c).ToEtcd())
	check(in.t, err)
	defer etcd.Close()
	res, err := etcd.Txn(in.t.Context(), kv.Txn{Then: []kv.Op{kv.Prefix("fy/")}})
	check(in.t, err)
	for _, p := range res.Replies[0].Pairs {
		parts := strings.SplitAfterN(p.Key, "/", 3)
		kind := parts[0] + parts[1]
		message, known := messages[kind]
		const recordFormat, groupFormat, barFormat = 2, 3, 0xff
		switch {
		case !known:
			in.found["the key "+kind] = true
		case message == "" || len(p.Value) == 0 || p.Value[0] == barFormat:
		case p.Value[0] == groupFormat:
			in.add(recordsPackage+"Group", p.Value[1:])
		case p.Value[0] <= recordFormat:
			in.add(recordsPackage+message, p.Value[1:])
		default:
			in.found[fmt.Sprintf("format %d in %s", p.Value[0], kind)] = true
		}
	}
}

// addSaves reads the state of every image, snapshot and sandbox. It holds collection meanwhile.
func (in *inventory) addSaves(c *clustertest.Cluster) {
	ctx, records := in.t.Context(), ledgerOf(in.t, c)
	check(in.t, records.HoldCollection(ctx, true, ""))
	defer func() { check(in.t, records.HoldCollection(ctx, false, "")) }()
	store, err := blob.Open(ctx, filepath.Join(c.Dir, "store"))
	check(in.t, err)
	chunks, err := cache.New(cache.Config{Store: records.Guard.PartOf(store)})
	check(in.t, err)
	_, err = records.ReadRoots(ctx, 0, func(r ledger.Record) {
		manifest, err := snapshot.Open(ctx, chunks, *ledger.RootOf(r))
		check(in.t, err)
		in.add("forkyard.sandbox.State", manifest.State)
	})
	check(in.t, err)
}

func (in *inventory) add(name string, encoded []byte) {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(name))
	check(in.t, err)
	m := kind.New()
	check(in.t, proto.Unmarshal(encoded, m.Interface()))
	check(in.t, protorange.Range(m, func(path protopath.Values) error {
		last := path.Index(-1)
		if last.Step.Kind() == protopath.FieldAccessStep {
			in.addField(last.Step.FieldDescriptor(), last.Value)
		}
		return nil
	}))
}

func (in *inventory) addField(f protoreflect.FieldDescriptor, value protoreflect.Value) {
	if in.known[storedField{string(f.ContainingMessage().FullName()), int32(f.Number())}] == "" {
		in.found[string(f.FullName())] = true
	}
	values := []protoreflect.Value{value}
	if f.IsList() {
		values = nil
		for i := range value.List().Len() {
			values = append(values, value.List().Get(i))
		}
	}
	for _, v := range values {
		if inner := encodedFields[f.FullName()]; inner != "" {
			in.add(inner, v.Bytes())
		}
		if f.Enum() != nil && in.known[storedField{string(f.Enum().FullName()), int32(v.Enum())}] == "" {
			in.found[fmt.Sprintf("value %d of %s", v.Enum(), f.FullName())] = true
		}
	}
}
