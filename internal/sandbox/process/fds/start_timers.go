package fds

// RestartTimers has Finish set every timerfd again, as the sandbox's clocks have been changed. Open has set them
// already, since an epoll's one-shot watch can be spent only on a timer that has fired.
func (r *Restorer) RestartTimers() {
	for slot, file := range r.files {
		if timer := file.GetTimerfd(); timer != nil {
			r.last = append(r.last, func() { r.startTimer(slot, timer) })
		}
	}
}

func (r *Restorer) startTimer(slot int, timer *Timerfd) {
	r.borrow(slot, func(fd int) error {
		_, err := timer.atOnce(r.initPID, func(now int64) error { return timer.start(fd, now) })
		return err
	})
}
