package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFailingCheckPasses(t *testing.T) {
	for name, check := range map[string]func(T){
		"assert":  func(t T) { assert.Equal(t, 1, 2) },
		"require": func(t T) { require.Equal(t, 1, 2); panic("FailNow returned") },
		"Fatalf":  func(t T) { t.Fatalf("got %d", 1) },
	} {
		outer := &failureRecorder{TB: t}
		ExpectFailure(outer, "example", check)
		assert.False(t, outer.Failed(), name)
	}
}

func TestFatalFunctionsDoNotReturn(t *testing.T) {
	for name, fail := range map[string]func(T){
		"Fatal":   func(t T) { t.Fatal("got 1") },
		"Fatalf":  func(t T) { t.Fatalf("got %d", 1) },
		"FailNow": func(t T) { t.FailNow() },
	} {
		hasReturned := false
		ExpectFailure(t, "example", func(t T) { fail(t); hasReturned = true })
		assert.False(t, hasReturned, name)
	}
}

func TestAPassingCheckFails(t *testing.T) {
	outer := &failureRecorder{TB: t}
	ExpectFailure(outer, "example", func(t T) { require.Len(t, "ab", 2) })
	require.Len(t, outer.getMessages(), 1)
	assert.Contains(t, outer.getMessages()[0], "known issue example no longer fails")
}
