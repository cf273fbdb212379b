package cgroup

// ThreadIDs lists the threads in c itself that have not exited.
func (c *Group) ThreadIDs() []int {
	if c.v2 {
		return c.ids("cgroup.threads")
	}
	return c.ids("tasks")
}
