package command

import (
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A Tally adds up the logged commands that have ended since the sandbox came to this host. It is not saved, so a fork inherits none of it.
type Tally struct {
	mu  sync.Mutex
	sum api.Account
}

func (t *Tally) add(account *api.Account) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sum.Add(account)
}

func (t *Tally) noteEnd(exit *api.Exit) {
	ended := api.Account{Commands: 1, CommandUs: exit.GetTiming().GetRunUs(), Lost: exit.GetStalled()}
	if exit.GetStalled().GetInterrupted() {
		ended.Voided = 1
	}
	t.add(&ended)
}

// NoteQueued adds a command's wait to start.
func (t *Tally) NoteQueued(waited time.Duration) {
	t.add(&api.Account{CommandUs: waited.Microseconds(), Lost: &api.Stalled{QueueUs: waited.Microseconds()}})
}

// Account returns a copy of the sums. Its Voided counts commands.
func (t *Tally) Account() *api.Account {
	t.mu.Lock()
	defer t.mu.Unlock()
	account := &api.Account{}
	account.Add(&t.sum)
	return account
}
