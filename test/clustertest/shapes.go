package clustertest

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/forkyard/forkyard/internal/sandbox"
)

// checkShapes fails the test if a host has refused a capture whose shape it had restored.
func (c *Cluster) checkShapes() {
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "host*.log")) // the pattern is valid
	for _, log := range logs {
		text, _ := os.ReadFile(log) // a test may have removed it
		if _, rest, found := bytes.Cut(text, []byte(sandbox.ShapeAlarm)); found {
			line, _, _ := bytes.Cut(rest, []byte("\n"))
			c.t.Errorf("%s: %s%s", filepath.Base(log), sandbox.ShapeAlarm, line)
		}
	}
}
