// Package prefetch starts loading memory into the processor's cache without waiting for it.
//
// A server touches each listener's state once per batch of frames, by which time that state has left
// the cache. Requesting it for several listeners at once overlaps the cache misses. A prefetch has no
// effect on the program's result, and cannot fault at any address.
package prefetch

import (
	"reflect"
	"unsafe"
)

// LoadObject prefetches the value to which pointer points. pointer may be nil.
func LoadObject[T any](pointer *T) { loadRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// LoadPrefix prefetches the first byteCount bytes of the value to which pointer points.
func LoadPrefix[T any](pointer *T, byteCount uintptr) { loadRange(unsafe.Pointer(pointer), byteCount) }

// LoadDynamic is LoadObject for a pointer inside an interface value. It ignores other values.
func LoadDynamic(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		loadRange(value.UnsafePointer(), value.Type().Elem().Size())
	}
}
