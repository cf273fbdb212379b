package sandbox

import (
	"fmt"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// These are the files of a container that a sandbox has from level 4 on. Their counters carry on across parks, pauses and forks,
// since programs subtract one reading from another. See journal/as-a-container.md.

// environ is what a container's first process would have been given. Only root and the sandbox's own user may read it.
// reader is the host's id for a user.
func (g containerGauge) environ(reader uint32) []byte {
	text, user, err := g.first.get(g.sandbox, g.container)
	root := uint32(g.run.jail.FirstID())
	mayRead := reader == root || user < jail.OwnIDs && reader == root+user
	if err != nil || !mayRead {
		return nil
	}
	return text
}

// firstProcess has the environment and the user of a container's first process. They are worked out once, as that reads the sandbox's accounts.
type firstProcess struct {
	mu      sync.Mutex
	environ []byte
	user    uint32
}

func (p *firstProcess) get(s *Sandbox, container int) (environ []byte, user uint32, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.environ == nil {
		var variables []string
		if variables, p.user, err = s.commands.Defaults(container); err == nil {
			p.environ = []byte(strings.Join(variables, "\x00") + "\x00")
		}
	}
	return p.environ, p.user, err
}

// memoryEvents counts each kill as one meeting with the limit, as no page cache is shown that could have given way first.
func (g *gauge) memoryEvents() string {
	kills, _ := g.sandbox.commands.LimitsMet()
	return fmt.Sprintf("low 0\nhigh 0\nmax %[1]d\noom %[1]d\noom_kill %[1]d\noom_group_kill 0\n", kills)
}

// memoryStat agrees with memory.current and /proc/meminfo, which show no page cache.
func (g *gauge) memoryStat() string {
	return fmt.Sprintf("anon %[1]d\nfile 0\nkernel 0\nshmem 0\ninactive_anon 0\nactive_anon %[1]d\ninactive_file 0\nactive_file 0\n", g.memory())
}

func (g *gauge) cpuStat() string {
	return fmt.Sprintf("usage_usec %d\nnr_periods 0\nnr_throttled 0\nthrottled_usec 0\n", g.sandbox.Resources.totalCPUMicros())
}

func (g *gauge) pidsEvents() string {
	_, refusals := g.sandbox.commands.LimitsMet()
	return fmt.Sprintf("max %d\n", refusals)
}
