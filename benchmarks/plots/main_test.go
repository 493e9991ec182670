package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/plot/plotter"
)

func TestCommittedReportsYieldEveryFigure(t *testing.T) {
	outputDirectory := t.TempDir()
	require.NoError(t, drawFigures("../results/single-host.jsonl", outputDirectory))
	for fileName := range panelBuildersByFile {
		require.FileExists(t, filepath.Join(outputDirectory, fileName))
	}
}

func TestMissingRunIsAnError(t *testing.T) {
	require.ErrorContains(t, drawFigures(os.DevNull, t.TempDir()), "no valid report")
}

func TestTailSharesEndAtTheLastSample(t *testing.T) {
	require.Equal(t, plotter.XYs{{X: 0, Y: 1}, {X: 1, Y: 1}, {X: 2, Y: 0.25}}, computeTailShares([]float64{0, 3, 1, 0}))
}
