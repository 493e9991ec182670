// Command plots draws the figures of docs/performance.md from the compact reports of measure.sh.
package main

import (
	"flag"
	"fmt"
	"log"
	"path/filepath"

	"gonum.org/v1/plot"
)

func main() {
	reportsPath := flag.String("reports", "../results/single-host.jsonl", "`file` with one compact report per line")
	outputDirectory := flag.String("output", "../../docs/images", "`directory` for the images")
	flag.Parse()
	if err := drawFigures(*reportsPath, *outputDirectory); err != nil {
		log.Fatal(err)
	}
}

func drawFigures(reportsPath, outputDirectory string) error {
	reports, err := readValidReports(reportsPath)
	if err != nil {
		return err
	}
	for fileName, buildPanels := range panelBuildersByFile {
		var plots []*plot.Plot
		for _, panel := range buildPanels(reports) {
			built, err := panel.buildPlot()
			if err != nil {
				return fmt.Errorf("draw %s: %w", fileName, err)
			}
			plots = append(plots, built)
		}
		if err := writeImage(filepath.Join(outputDirectory, fileName), plots); err != nil {
			return err
		}
	}
	return nil
}
