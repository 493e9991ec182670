// Package budget has the test that fails when a simulated workload costs more than its budget.
// It is a package of its own so that no parallel test adds to the allocated bytes.
package budget
