// Samefile fails if one of its arguments changes its identity before the file "end" exists.
package main

import (
	"log"
	"os"
)

func stat(path string) os.FileInfo {
	info, err := os.Stat(path)
	if err != nil {
		log.Fatal(err)
	}
	return info
}

func main() {
	first := map[string]os.FileInfo{}
	for _, path := range os.Args[1:] {
		first[path] = stat(path)
	}
	if err := os.WriteFile("go.begun", nil, 0o644); err != nil {
		log.Fatal(err)
	}
	for {
		for path, info := range first {
			if !os.SameFile(info, stat(path)) {
				log.Fatal(path, " has changed")
			}
		}
		if _, err := os.Stat("end"); err == nil {
			return
		}
	}
}
