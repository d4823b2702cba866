package history

import "time"

// A Use is what one process did with the measured window. Times are summed over its threads.
type Use struct {
	Process string        `json:"process"`
	Role    Role          `json:"role"`
	User    time.Duration `json:"user_ns"`
	Kernel  time.Duration `json:"kernel_ns"`
	Queued  time.Duration `json:"queued_ns"` // ready to run, and waiting for a core
	Syncs   uint64        `json:"syncs"`
}

// A MachineUse divides the time of all cores in the measured window. The rest was spent computing.
type MachineUse struct {
	Idle   float64 `json:"idle"`
	OnDisk float64 `json:"on_disk"` // idle, while a thread waited for a real disk
	Stolen float64 `json:"stolen"`  // by the host of a virtual machine
}

// A MachineLoad is how one of a run's separate machines spent each measured second, as shares of all its cores.
// A second in which its host was down has zeros.
type MachineLoad struct {
	Machine int       `json:"machine"`
	Cores   int       `json:"cores"`
	Busy    []float64 `json:"busy"`
	Stolen  []float64 `json:"stolen"`
}
