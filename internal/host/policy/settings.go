package policy

import "time"

// A Watermark is a point on the scale of memory. The package comment says what happens above each.
type Watermark int

// The marks, in rising order.
const (
	Low Watermark = iota
	High
	Critical
	Emergency
	watermarkCount
)

// Settings are all the numbers that decisions depend on. Sizes are in bytes.
type Settings struct {
	// Watermarks are shares of the memory that is available.
	Watermarks [watermarkCount]float64
	// Hysteresis is how far below a mark parking goes on, so that it does not start again at once.
	Hysteresis float64
	// Window is how long evidence of pressure counts: a mark that was passed, a queue, a stall.
	Window time.Duration
	// MaxStall is the share of time stalled for memory above which new groups wait.
	MaxStall float64
	// MaxWait is how long the queue of commands and wakes may be before new groups wait. Twice that is the longest that a
	// command waits for what may well be free.
	MaxWait time.Duration
	// PauseReserve is kept from sandboxes, for the host to pause them with. It is never more than an eighth of the host.
	PauseReserve uint64
	// PauseCost is about what the host's own processes need to capture and upload one sandbox.
	PauseCost uint64

	// StartCost and StartThreads are what a new sandbox is taken to need until it has been measured.
	StartCost, StartThreads uint64
	// On an overfull host a sandbox may keep its memory for a Turn, or if it is large for as long as its size takes at
	// TurnRate bytes a second. The host stays overfull until nothing has been parked for OverfullFor.
	Turn, OverfullFor time.Duration
	TurnRate          uint64
	// A turn is made longer by the time for which its sandbox is hindered, up to MaxOvertime.
	MaxOvertime time.Duration
	// A command of a family that has had none is expected to add FirstGrowth to private memory, but LeastGrowers of those may always
	// run. Less than LeastGrowth counts as nothing. One that has not grown for GrowthPause is taken to be done with that.
	FirstGrowth, LeastGrowth uint64
	LeastGrowers             int
	GrowthPause              time.Duration
	// EndAfter is how long sandboxes that cannot be captured may keep the host frozen.
	EndAfter time.Duration
	// Interval is the time between two rounds of the host's cheap actions, and between two commands on a host that is
	// out of memory and has nothing that it can park.
	Interval time.Duration

	// SettleTime is how long after a call a sandbox is left alone, as calls often come in bursts.
	SettleTime time.Duration
	// RetryAfter is how long an action that did not work is not tried again.
	RetryAfter time.Duration
	// MinPark and MinOffload are the least memory for which those actions are worth their cost.
	MinPark, MinOffload uint64
	// A sandbox has probably finished once it has been idle for longer than this share of the gaps between commands.
	// That time starts at FirstLongIdle, and is never less than MinLongIdle.
	LongIdleQuantile           float64
	FirstLongIdle, MinLongIdle time.Duration

	// With less free disk than DiskLow, forks are refused. With less than DiskCritical, sandboxes that grow are held,
	// and snapshots are refused. DiskCritical is also how far writers can get before they are seen.
	DiskLow, DiskCritical uint64
	// DiskMargin above DiskCritical is left by parks and offloads, so that sandboxes can come back from storage.
	DiskMargin uint64
	// MinGrowth is how much a sandbox must gain, once room is spent, to be held.
	MinGrowth uint64
	// DisplaceAfter is how long anybody waits for the disk before a sandbox is moved to storage.
	DisplaceAfter time.Duration
	// MinDisplace is the least of the disk for which that is done when it cannot end the shortage.
	MinDisplace uint64
	// LongestHold is after how long a smaller one is moved all the same, if a call waits for it.
	LongestHold time.Duration

	// A host has SlotsPerCore slots for each core, and at least MinSlots: a command counts in full until it has been measured.
	SlotsPerCore, MinSlots float64
	// It has ExpressShare as many again, for sandboxes whose commands have lately used no more than QuickCPU each.
	ExpressShare float64
	QuickCPU     time.Duration
	// While cores are busy a command gives way after QuickTime. Those that are furthest behind do not, up to FavouredShare of the cores.
	QuickTime     time.Duration
	FavouredShare float64
	// A command is long-running after SlotTime, or later if many are. Until it is measured it fills a slot, for SlotIdle at most.
	SlotTime, SlotIdle time.Duration
	// No command keeps another waiting for more than LongestWait, as it may never end.
	LongestWait time.Duration
	// The exception is a bounded command, which keeps the cores that it uses from other such commands for up to LongestGrade.
	LongestGrade time.Duration
	// Starting a sandbox on a busy host is taken to cost a core StartTime. A fork may overrun its caller's time by StartSlack.
	StartTime, StartSlack time.Duration
	// ReplayShare is the share of the cores that replayed commands may have beside others.
	ReplayShare float64
	// A group waits for its slowest rollout. So a command queues as if it had come earlier by the time that its
	// sandbox's commands have taken so far, up to MaxHeadStart. Rollouts that have passed that are served as they come,
	// and those with most calls then lose most. See journal/who-gives-way.md.
	MaxHeadStart time.Duration

	// A sandbox of the usual weight that has used more CPU time than CPUBurst, fading over CPUWindow, gives way to others.
	CPUBurst, CPUWindow time.Duration
	// ForkBomb is how many refused forks, fading likewise, show a program that retries without a pause.
	ForkBomb float64
}

// Defaults returns the settings that hosts use. journal/policy.md says where they come from.
func Defaults() Settings {
	return Settings{
		Watermarks:   [watermarkCount]float64{Low: 0.60, High: 0.75, Critical: 0.88, Emergency: 0.95},
		Hysteresis:   0.05,
		Window:       5 * time.Second,
		MaxStall:     0.25,
		MaxWait:      4 * time.Second,
		PauseReserve: 384 << 20,
		PauseCost:    48 << 20,

		StartCost:    2 << 20,
		StartThreads: 4,
		Turn:         5 * time.Second,
		MaxOvertime:  30 * time.Second,
		OverfullFor:  15 * time.Second,
		EndAfter:     25 * time.Second,
		TurnRate:     64 << 20,
		Interval:     250 * time.Millisecond,

		FirstGrowth:  192 << 20,
		LeastGrowth:  32 << 20,
		LeastGrowers: 6,
		GrowthPause:  time.Second,

		SettleTime:       100 * time.Millisecond,
		RetryAfter:       2 * time.Second,
		MinPark:          1 << 20,
		MinOffload:       8 << 20,
		LongIdleQuantile: 0.95,
		FirstLongIdle:    10 * time.Second,
		MinLongIdle:      2 * time.Second,

		DiskLow:       2 << 30,
		DiskCritical:  1 << 30,
		DiskMargin:    256 << 20,
		MinGrowth:     1 << 20,
		DisplaceAfter: 2 * time.Second,
		MinDisplace:   64 << 20,
		LongestHold:   20 * time.Second,

		SlotTime:     3 * time.Second,
		SlotIdle:     400 * time.Millisecond,
		SlotsPerCore: 2,
		MinSlots:     6,
		LongestWait:  2 * time.Minute,
		LongestGrade: 30 * time.Minute,
		StartTime:    100 * time.Millisecond,
		ReplayShare:  0.25,
		StartSlack:   500 * time.Millisecond,
		MaxHeadStart: 24 * time.Second,

		ExpressShare:  0.5,
		QuickCPU:      25 * time.Millisecond,
		QuickTime:     75 * time.Millisecond,
		FavouredShare: 0.25,

		CPUBurst:  4 * time.Second,
		CPUWindow: 30 * time.Second,
		ForkBomb:  1000,
	}
}
