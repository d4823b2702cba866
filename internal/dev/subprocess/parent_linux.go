package subprocess

import "syscall"

func signalOnParentDeath(attributes *syscall.SysProcAttr, s syscall.Signal) { attributes.Pdeathsig = s }
