package sandbox

import (
	"os"
	"strings"
)

func with(step string) bool {
	without, _ := os.ReadFile(os.Getenv("WITHOUT"))
	return !strings.Contains(string(without), step)
}
