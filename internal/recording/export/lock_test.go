package export

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/receipt"
)

func exportGroup(ctx context.Context, group, outputDirectory string, reportProgress func(int)) error {
	source := newSingleSource(group, receipt.OutcomeLive)
	selection, err := Select(source, Filter{})
	if err == nil {
		_, err = selection.WriteDirectory(ctx, source, outputDirectory, reportProgress)
	}
	return err
}

func TestConcurrentExportsKeepEveryRow(t *testing.T) {
	const exportCount = 8
	outputDirectory := filepath.Join(t.TempDir(), "export")
	var exports sync.WaitGroup
	for index := range exportCount {
		exports.Go(func() {
			assert.NoError(t, exportGroup(t.Context(), fmt.Sprint("group-", index), outputDirectory, func(int) {}))
		})
	}
	exports.Wait()
	assert.Len(t, readTable(t, outputDirectory, IndexName), 1+exportCount)
}

func TestExportWaitsForAnotherUntilItsContextEnds(t *testing.T) {
	outputDirectory := t.TempDir()
	var waitErr error
	require.NoError(t, exportGroup(t.Context(), "first", outputDirectory, func(int) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		waitErr = exportGroup(ctx, "second", outputDirectory, func(int) {})
	}))
	assert.ErrorIs(t, waitErr, context.DeadlineExceeded)
	assert.ErrorContains(t, waitErr, "another export")
}
