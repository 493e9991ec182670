package main

import (
	"bytes"
	"fmt"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

const (
	imageWidth  = 9 * vg.Inch
	imageHeight = 3.6 * vg.Inch
	padding     = 4 * vg.Millimeter
)

// series is one curve. It appears in the legend if it has a label.
type series struct {
	label  string
	points plotter.XYs
}

func (s *series) addPoint(x, y float64) { s.points = append(s.points, plotter.XY{X: x, Y: y}) }

// panel is one pair of axes.
type panel struct {
	title, xLabel, yLabel string
	series                []series
	hasLogY, isScatter    bool
}

func (p panel) buildPlot() (*plot.Plot, error) {
	built := plot.New()
	built.Title.Text, built.X.Label.Text, built.Y.Label.Text = p.title, p.xLabel, p.yLabel
	built.Legend.Left, built.Legend.XOffs, built.Legend.YOffs = true, padding, padding
	for index, curve := range p.series {
		if len(curve.points) == 0 {
			return nil, fmt.Errorf("no valid report has data for series %d of panel %q", index, p.title)
		}
		line, markers, err := plotter.NewLinePoints(curve.points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = plotutil.DarkColors[index], vg.Points(1.5)
		markers.Color, markers.Shape = line.Color, draw.CircleGlyph{}
		if p.isScatter {
			built.Add(markers)
		} else {
			built.Add(line)
		}
		if curve.label != "" {
			built.Legend.Add(curve.label, line)
		}
	}
	built.X.Min, built.X.Max = min(built.X.Min, 0), 1.05*built.X.Max
	if p.hasLogY {
		built.Y.Scale, built.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: 1}
	} else {
		built.Y.Min, built.Y.Max = 0, 1.1*built.Y.Max
	}
	return built, nil
}

// writeImage writes plots side by side as a PNG file.
func writeImage(path string, plots []*plot.Plot) error {
	image := vgimg.New(imageWidth, imageHeight)
	tiles := draw.Tiles{Rows: 1, Cols: len(plots), PadX: 2 * padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: padding}
	for index, canvas := range plot.Align([][]*plot.Plot{plots}, tiles, draw.New(image))[0] {
		plots[index].Draw(canvas)
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}
