package eventloop

import "golang.org/x/sys/unix"

const suspendAwareClockID = unix.CLOCK_BOOTTIME
