package plot

import (
	"bytes"
	"encoding/xml"
	"slices"
	"testing"
)

func TestWriteSVG(t *testing.T) {
	const name = `<a href="x">&`
	var output bytes.Buffer
	if err := WriteSVG(&output, map[string][]Point{name: {{1e5, 1, 10}, {0, 0, 0}, {1e3, 0.1, 1}}}); err != nil {
		t.Fatal(err)
	}
	var image struct {
		Texts []string `xml:"text"`
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"g>polyline"`
	}
	if err := xml.Unmarshal(output.Bytes(), &image); err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(image.Texts, name) || !slices.Contains(image.Texts, "100k") {
		t.Errorf("texts = %q, expected the series name and the tick 100k", image.Texts)
	}
	if len(image.Lines) != 2 || image.Lines[0].Points != "70.0,225.0 620.0,30.0" || image.Lines[1].Points != "70.0,420.0 620.0,225.0" {
		t.Errorf("lines = %v, expected p99 from the middle to the top and p50 from the bottom to the middle", image.Lines)
	}
	if err := WriteSVG(&output, nil); err == nil {
		t.Error("WriteSVG accepted no points")
	}
}
