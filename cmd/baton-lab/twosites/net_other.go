//go:build !linux

package twosites

import (
	"errors"
	"net"
	"os"
)

func openTUN(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func listenBeside(int) (net.Listener, error) { return nil, errors.ErrUnsupported }
