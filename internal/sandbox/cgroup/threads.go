package cgroup

import (
	"os"
	"strconv"
)

// ThreadIDs lists the threads of the processes in c itself.
func (c *Group) ThreadIDs() (threads []int) {
	for _, pid := range c.PIDs() {
		tasks, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task") // the process may have ended
		for _, task := range tasks {
			if id, err := strconv.Atoi(task.Name()); err == nil {
				threads = append(threads, id)
			}
		}
	}
	return threads
}
