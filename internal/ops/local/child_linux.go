package local

import "syscall"

// childAttributes ends a child whose parent is killed outright.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
