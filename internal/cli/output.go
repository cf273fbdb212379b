package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
)

// terminal returns the descriptor of a stream that is a terminal.
func terminal(stream any) (fd int, ok bool) {
	f, ok := stream.(*os.File)
	if !ok {
		return 0, false
	}
	return int(f.Fd()), term.IsTerminal(int(f.Fd()))
}

// remark tells a person something that a script has no use for.
func (s *session) remark(format string, args ...any) {
	printLines(s.err, "", fmt.Sprintf(format+"\n", args...))
}

func (s *session) warn(sandbox, text string) { s.remark("warning: %s: %q", sandbox, text) }

// print writes value as JSON if that was asked for, and else the rows as a table.
func (s *session) print(value any, rows ...[]string) error {
	if s.json {
		encoder := json.NewEncoder(s.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			// Names come from sandboxes, and must not be able to drive the terminal.
			if strings.ContainsFunc(cell, unicode.IsControl) {
				row[i] = strconv.Quote(cell)
			}
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	return table.Flush()
}

func row(cells ...any) []string {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if texts[i] = fmt.Sprint(cell); texts[i] == "" {
			texts[i] = "-"
		}
	}
	return texts
}

// object converts a message for encoding/json. Unlike protojson it keeps numbers as numbers, which jq needs.
func object(message proto.Message) any {
	switch m := message.(type) {
	case *timestamppb.Timestamp:
		return m.AsTime()
	case *durationpb.Duration:
		return m.AsDuration().Seconds()
	}
	m, out := message.ProtoReflect(), map[string]any{}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		switch name, value := string(field.Name()), m.Get(field); {
		case field.IsMap():
			entries := map[string]any{}
			value.Map().Range(func(key protoreflect.MapKey, value protoreflect.Value) bool {
				entries[key.String()] = single(field.MapValue(), value)
				return true
			})
			out[name] = entries
		case field.IsList():
			items := make([]any, value.List().Len())
			for j := range items {
				items[j] = single(field, value.List().Get(j))
			}
			out[name] = items
		case field.Message() == nil || m.Has(field):
			out[name] = single(field, value)
		}
	}
	return out
}

func single(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	if field.Message() != nil {
		return object(value.Message().Interface())
	}
	if enum := field.Enum(); enum != nil && enum.Values().ByNumber(value.Enum()) != nil {
		return strings.ToLower(string(enum.Values().ByNumber(value.Enum()).Name()))
	}
	return value.Interface()
}

func objects[M proto.Message](messages []M) []any {
	out := make([]any, len(messages))
	for i, message := range messages {
		out[i] = object(message)
	}
	return out
}

func size(bytes uint64) string { return humanize.IBytes(bytes) }

func ago(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return humanize.Time(t.AsTime())
}

func state(box *api.Sandbox) string {
	if box.Usage.GetHeld() != "" {
		return "held"
	}
	if box.Usage.GetParked() {
		return "parked"
	}
	return strings.ToLower(box.State.String())
}

func pairs(labels map[string]string) string {
	var all []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		all = append(all, key+"="+labels[key])
	}
	return strings.Join(all, ",")
}

// progress shows long work on a terminal: a bar if the total is known, and else the time so far.
type progress struct {
	mu          sync.Mutex
	done, total uint64
	stop        func()
}

// progress starts the display, which stays invisible if the work is quick. The caller must stop it.
func (s *session) progress(label string, format func(uint64) string) *progress {
	p := &progress{stop: func() {}}
	if _, ok := terminal(s.err); !ok {
		return p
	}
	quit, ended := make(chan struct{}), make(chan struct{})
	p.stop = sync.OnceFunc(func() { close(quit); <-ended })
	go func() {
		defer close(ended)
		defer fmt.Fprint(s.err, "\r\x1b[K")
		for started := time.Now(); ; {
			select {
			case <-quit:
				return
			case <-time.After(150 * time.Millisecond):
				fmt.Fprintf(s.err, "\r\x1b[K%s %s%.1fs", label, p.bar(format), time.Since(started).Seconds())
			}
		}
	}()
	return p
}

func (p *progress) bar(format func(uint64) string) string {
	const width = 30
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.total > 0:
		full := int(width * min(p.done, p.total) / p.total)
		return fmt.Sprintf("%s%s %s of %s  ", strings.Repeat("█", full), strings.Repeat("░", width-full), format(p.done), format(p.total))
	case p.done > 0:
		return format(p.done) + "  "
	}
	return ""
}

func (p *progress) set(done, total int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done, p.total = uint64(done), uint64(total)
}

// Write counts bytes as done.
func (p *progress) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done += uint64(len(data))
	return len(data), nil
}

func count(n uint64) string { return humanize.Comma(int64(n)) }
