package lazyfs

import "github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"

// A UsageText is the answer to an upcall for a Usage.
type UsageText struct {
	Token uint64
	Text  []byte
}

// OnUsage has text give the contents of each file that shows what a sandbox uses. It must wait for no program.
func (c *Client) OnUsage(text func(procstat.Usage) []byte) { c.onUsage.Store(&text) }

func (c *Client) showUsage(e Upcall) {
	answer := UsageText{Token: e.Token}
	if text := c.onUsage.Load(); text != nil {
		answer.Text = (*text)(*e.Usage)
	}
	c.rpc.Go("Control.Shown", answer, &struct{}{}, nil) // fails only if the server is gone
}

func (s *server) askUsage(file procstat.Usage) []byte {
	text, token := make(chan []byte, 1), s.lastToken.Add(1)
	s.usageTexts.Store(token, text)
	s.upcalls <- Upcall{Usage: &file, Token: token}
	return <-text
}

func (c *controller) Shown(answer UsageText, _ *struct{}) error {
	if text, waits := c.usageTexts.LoadAndDelete(answer.Token); waits {
		text.(chan []byte) <- answer.Text
	}
	return nil
}
