//go:build !linux

package main

import "log"

func main() { log.Fatal("lossylink needs the TUN devices of Linux") }
