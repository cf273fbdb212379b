package pastlogs

import (
	"context"
	"os"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

func TestTheLatestLogsOutliveACrash(t *testing.T) {
	dir, cluster := t.TempDir(), "first"
	use := func(from, to int, want string) {
		s, ended := New(dir, cluster), make(chan struct{})
		s.mostLogs = 3
		ctx, stop := context.WithCancel(t.Context())
		go func() { s.Run(ctx); close(ended) }()
		defer func() { stop(); <-ended }()
		for i := from; i < to; i++ {
			log, _ := proto.Marshal(&api.CommandLog{Entries: []*api.LogEntry{{Command: strconv.Itoa(i)}}})
			s.Add(&api.PastLog{Sandbox: strconv.Itoa(i), Last: true, Labels: map[string]string{"run": "r"}}, log)
		}
		got := ""
		for _, req := range []*api.PastLogsRequest{{Labels: map[string]string{"run": "r"}}, {Sandbox: "4"}, {Labels: map[string]string{"run": "other"}}} {
			req.Limit = 9
			logs, err := s.Find(ctx, req)
			if got += "|"; err != nil {
				t.Fatal(err)
			}
			for _, log := range logs {
				got += log.Log.Entries[0].Command
			}
		}
		if got != want {
			t.Errorf("found %s, not %s", got, want)
		}
	}
	use(0, 8, "|76543|4|")
	info, _ := os.Stat(dir + "/newer")
	if err := os.Truncate(dir+"/newer", info.Size()-1); err != nil {
		t.Fatal(err)
	}
	use(8, 9, "|86543|4|")
	cluster = "second" // OV-6
	use(0, 1, "|0||")
}
