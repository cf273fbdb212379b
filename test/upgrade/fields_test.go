package upgrade

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/forkyard/forkyard/internal/level"
	_ "github.com/forkyard/forkyard/internal/sandbox" // for its messages
)

var pin = flag.Bool("pin", false, "write the top level's list of stored fields; for a release")

// A storedField is a field of a message, or a value of an enum.
type storedField struct {
	owner  string
	number int32
}

// storedFields returns the type of every field that saves and records can have, and the numbers that their messages have reserved.
func storedFields(t testing.TB) (types map[storedField]string, isGone func(storedField) bool) {
	types = map[storedField]string{}
	reserved := map[string]protoreflect.FieldRanges{}
	var visit func(protoreflect.MessageDescriptor)
	visit = func(m protoreflect.MessageDescriptor) {
		if _, seen := reserved[string(m.FullName())]; seen {
			return
		}
		reserved[string(m.FullName())] = m.ReservedRanges()
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			kind := f.Kind().String()
			if f.Message() != nil {
				kind = string(f.Message().FullName())
				visit(f.Message())
			}
			for j := 0; f.Enum() != nil && j < f.Enum().Values().Len(); j++ {
				value := f.Enum().Values().Get(j)
				types[storedField{string(f.Enum().FullName()), int32(value.Number())}] = "value " + string(value.Name())
			}
			types[storedField{string(m.FullName()), int32(f.Number())}] = fmt.Sprint(f.Cardinality(), " ", kind, " ", f.Name())
		}
	}
	for _, name := range []protoreflect.FullName{"forkyard.sandbox.State", "forkyard.process.State"} {
		d, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
		check(t, err)
		visit(d.(protoreflect.MessageDescriptor))
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("forkyard.ledger.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Messages().Len() {
			visit(file.Messages().Get(i))
		}
		return true
	})
	return types, func(f storedField) bool {
		ranges, reached := reserved[f.owner]
		if reached {
			return ranges.Has(protoreflect.FieldNumber(f.number))
		}
		_, isEnum := types[storedField{f.owner, 0}]
		return !isEnum // then the field that led to it is judged
	}
}

func fieldsFile(l level.Level) string { return fmt.Sprintf("testdata/fields-%d.txt", l) }

// pinnedFields returns what storedFields did at a released level.
func pinnedFields(t testing.TB, l level.Level) map[storedField]string {
	text, err := os.ReadFile(fieldsFile(l))
	check(t, err)
	types := map[storedField]string{}
	for line := range strings.Lines(string(text)) {
		var f storedField
		_, err := fmt.Sscan(line, &f.owner, &f.number)
		check(t, err)
		types[f] = strings.SplitN(strings.TrimSpace(line), " ", 3)[2]
	}
	return types
}

// A released level's fields keep their numbers and types, or their numbers are reserved. Once the top level is pinned, a new
// field needs a new level: the builds of this one would refuse a save that has it, and drop it from a record.
func TestStoredFieldsKeepTheirMeaning(t *testing.T) {
	types, isGone := storedFields(t)
	if *pin {
		var lines []string
		for f, kind := range types {
			lines = append(lines, fmt.Sprintf("%s %d %s\n", f.owner, f.number, kind))
		}
		slices.Sort(lines)
		check(t, os.WriteFile(fieldsFile(level.Top), []byte(strings.Join(lines, "")), 0o644))
	}
	unpinned := maps.Clone(types)
	for l := level.One; l <= level.Top; l++ {
		if _, err := os.Stat(fieldsFile(l)); l == level.Top && os.IsNotExist(err) { // it has not been released
			return
		}
		for f, was := range pinnedFields(t, l) {
			if now, ok := types[f]; ok && now != was || !ok && !isGone(f) {
				t.Errorf("at level %d, number %d of %s is %q; now it is %q, and not reserved", l, f.number, f.owner, was, now)
			}
			delete(unpinned, f)
		}
	}
	for f, kind := range unpinned {
		t.Errorf("%s has the new %q, and level %d has been released: add a level", f.owner, kind, level.Top)
	}
}
