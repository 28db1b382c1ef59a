package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// scrapeNodes returns the metrics of all nodes that answer, and those of their processes. The admin process shares
// the nodes' cores, so it merges their lines as text: decoding and encoding them took a core for 2 ms per node.
func (p *adminProcess) scrapeNodes(ctx context.Context) ([]byte, error) {
	texts := make([][]byte, len(p.Nodes))
	var scrapes sync.WaitGroup
	for index := range p.Nodes {
		scrapes.Go(func() { texts[index] = p.scrapeNode(ctx, index) })
	}
	scrapes.Wait()
	var merged metricMerger
	for index, text := range texts {
		merged.addText(text, p.Nodes[index].Name)
	}
	return merged.joinFamilies(), nil
}

func (p *adminProcess) scrapeNode(ctx context.Context, index int) []byte {
	var text bytes.Buffer
	err := p.callNode(ctx, index, "/metrics", http.Header{}, func(response *http.Response) error {
		text.Grow(int(max(response.ContentLength, 0)) + 2*bytes.MinRead)
		_, err := io.Copy(&text, response.Body)
		return err
	})
	if err != nil {
		text.Reset() // It may end within a line.
	}
	entry := &p.table.Nodes[index]
	writeFlag(&text, "hivelane_host_node_up", "Whether the node's process answers its host's admin process.",
		err == nil)
	writeFlag(&text, "hivelane_host_node_down", "Whether the node stays down after three crashes in a row.",
		p.getPhase(index) == hoststate.PhaseDown)
	writeFamily(&text, "hivelane_host_node_restarts_total", "counter",
		"Times that the supervisor has restarted the node.", entry.RestartCount.Load())
	writeFamily(&text, "hivelane_host_watchdog_kills_total", "counter",
		"Times that the supervisor has killed the node because it was hung.", entry.WatchdogKillCount.Load())
	writeFamily(&text, "hivelane_host_watchdog_resets_total", "counter",
		"Client connections that the supervisor has reset because the node was hung.", entry.WatchdogResetCount.Load())
	return text.Bytes()
}

func writeFlag(text *bytes.Buffer, name, help string, isTrue bool) {
	var value uint64
	if isTrue {
		value = 1
	}
	writeFamily(text, name, "gauge", help, value)
}

func writeFamily(text *bytes.Buffer, name, metricType, help string, value uint64) {
	fmt.Fprintf(text, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %[4]d\n", name, help, metricType, value)
}

// metricMerger joins texts in Prometheus's text format, which requires all samples of a family to follow its comments.
// It expects what a node writes: each family starts with its HELP line, and no line is empty or has a timestamp.
type metricMerger struct {
	// families has the comments and the samples of each family, in the order of their first appearance.
	families []*[]byte
	byName   map[string]*[]byte
}

var labelValueEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// addText adds the samples of text with the label node=nodeName, which tells the series of a host's nodes apart.
func (m *metricMerger) addText(text []byte, nodeName string) {
	label := `node="` + labelValueEscaper.Replace(nodeName) + `"`
	family, isNewFamily := new([]byte), false
	for line := range bytes.Lines(text) {
		if help, isHelp := bytes.CutPrefix(line, []byte("# HELP ")); isHelp {
			name, _, _ := bytes.Cut(help, []byte(" "))
			family, isNewFamily = m.findOrAddFamily(name)
		}
		if line[0] != '#' {
			*family = appendLabeledSample(*family, line, label)
		} else if isNewFamily {
			*family = append(*family, line...)
		}
	}
}

func (m *metricMerger) findOrAddFamily(name []byte) (family *[]byte, isNew bool) {
	if family = m.byName[string(name)]; family != nil {
		return family, false
	}
	if m.byName == nil {
		m.byName = map[string]*[]byte{}
	}
	family = new([]byte)
	m.byName[string(name)], m.families = family, append(m.families, family)
	return family, true
}

// appendLabeledSample appends a sample's line with label as its last one.
func appendLabeledSample(buffer, line []byte, label string) []byte {
	// A label's value can contain spaces and braces, but the sample's value cannot.
	valueStart := max(bytes.LastIndexByte(line, ' '), 0)
	series, hasLabels := bytes.CutSuffix(line[:valueStart], []byte("}"))
	separator := byte('{')
	if hasLabels {
		separator = ','
	}
	buffer = append(append(append(buffer, series...), separator), label...)
	return append(append(buffer, '}'), line[valueStart:]...)
}

func (m *metricMerger) joinFamilies() []byte {
	texts := make([][]byte, len(m.families))
	for index, family := range m.families {
		texts[index] = *family
	}
	return bytes.Join(texts, nil)
}
