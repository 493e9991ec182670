// Package hugepage backs a part of the Go heap with transparent huge pages. Servers and simulated
// handsets visit cold memory for each frame, so TLB misses are a large part of their CPU time.
// journal/layout.md has the gains.
package hugepage
