// Package affinity pins threads to cores. The caller must lock its goroutine to its thread.
package affinity
