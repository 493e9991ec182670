//go:build !linux

package server

func reserveHugePages() {}
