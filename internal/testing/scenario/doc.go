// Package scenario has scripted end-to-end tests of floor control and media. They run the
// production servers and handsets in the simulator, so their time limits are in simulated time.
package scenario
