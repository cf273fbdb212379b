package fds

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

func TestDanglingReferencesAreRefused(t *testing.T) {
	eventfd := &File{Kind: &File_Eventfd{&Eventfd{}}}
	for name, s := range map[string]*State{
		"descriptor": {Tables: []*Table{{Descriptors: []*Descriptor{{File: 1}}}}},
		"no kind":    {Files: []*File{{}}},
		"pipe":       {Files: []*File{{Kind: &File_Pipe{0}}}},
		"blob":       {Ghosts: []*Ghost{{Blob: 1}}},
		"peer":       {Files: []*File{eventfd, {Kind: &File_Tcp{&TCPSocket{Peer: 1}}}}},
		"namespace":  {Files: []*File{{Kind: &File_Namespace{"../mem"}}}},
		"host end":   {Files: []*File{eventfd}, HostEnds: []*HostEnd{{File: 1}}},
	} {
		s.Version = version
		if err := validate(s, 0); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// FuzzRestore plans the restore of whatever passes validate. Nothing runs, as the Restorer has already failed.
func FuzzRestore(f *testing.F) {
	seed, _ := proto.Marshal(&State{
		Version: version, Pipes: []*Pipe{{}}, Ghosts: []*Ghost{{}}, Segments: []*Segment{{}},
		Terminals: []*Terminal{{Termios: make([]byte, termiosSize), Window: make([]byte, windowSize), Session: 2}},
		Tables:    []*Table{{Pid: 2, Descriptors: []*Descriptor{{Number: 9, File: 1}}}},
		Files: []*File{
			{Kind: &File_Pipe{0}}, {Kind: &File_Ghost{0}}, {Kind: &File_Terminal{&TerminalEnd{}}},
			{Kind: &File_Epoll{&Epoll{Watches: []*Epoll_Watch{{File: 1}}}}},
			{Kind: &File_Unix{&UnixSocket{Phase: UnixSocket_CONNECTED, Name: []byte("a/b"), Queue: []*Packet{{Rights: []ID{1}}}}}},
			{Kind: &File_Tcp{&TCPSocket{Phase: TCPSocket_LISTENING, Pending: []*TCPSocket_Pending{{}}}}},
			{Kind: &File_Path{&Path{Name: []byte("/proc/2/task/3")}}},
		},
	})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s State
		if proto.Unmarshal(data, &s) != nil || validate(&s, 0) != nil || validateAcross(&s, []*State{&s}) != nil {
			return
		}
		r := NewRestorer(t.Context(), &s, nil, nil, 0)
		r.err = errors.New("dry run")
		r.openTerminals()
		r.Session(new(tracee.Batch), 2)
		r.containers.Open(func(int, int) Task { return Task{} })
		r.Place(new(tracee.Batch), 2)
		r.containers.Finish()
	})
}
