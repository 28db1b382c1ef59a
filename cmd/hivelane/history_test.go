package main

import (
	"regexp"
	"strings"
	"testing"
)

func TestHistory(t *testing.T) {
	run := startCommandRunner(t)
	positions := strings.Fields(run("pub trip", "a\nb\nc\n", exitSuccess, ""))
	for line, expected := range map[string]string{
		"history trip": "a\nb\nc", "history trip --since 1h --limit 2": "a\nb", "history trip --after " + positions[1]: "c",
		"history trip --since 2999-01-01T00:00:00Z": "", "history unknown": "",
	} {
		if actual := run(line, "", exitSuccess, ""); actual != expected {
			t.Errorf("%s printed %q, expected %q", line, actual, expected)
		}
	}
	run("history trip --json --limit 1", "", exitSuccess,
		`{"type":"end","topic":"trip","position":"`+positions[0]+`","head":"`+positions[2]+`","window_start":"2`)
	run("history unknown --json --after "+positions[0], "", exitSuccess, `"reason":"expired"`)
	run("history trip --after "+positions[2]+"0", "", exitFailure, "")
	for _, arguments := range []string{"trip/+", "trip --limit 0", "trip --since 5", "trip --since=-1h", "trip --after="} {
		run("history "+arguments, "", exitUsage, "")
	}
}

func TestPubFromJSONCopiesMessages(t *testing.T) {
	source, target := startCommandRunner(t), startCommandRunner(t)
	source("pub trip -H a=\xff -H b=c", "text\n\xfe\x00\n\n"+strings.Repeat("\x01", 1<<20), exitSuccess, "")
	source("pub state/1 on --retain", "", exitSuccess, "")
	source("pub state/2 off --retain", "", exitSuccess, "")
	assigned := regexp.MustCompile(`"(position|timestamp|head|window_start)":"[^"]*"`)
	for _, line := range []string{"history trip --json", "retained state/# --json"} {
		exported := source(line, "", exitSuccess, `"type":"message"`)
		target("pub --from-json", exported, exitSuccess, "")
		actual, expected := target(line, "", exitSuccess, ""), assigned.ReplaceAllString(exported, "")
		if actual = assigned.ReplaceAllString(actual, ""); actual != expected {
			t.Errorf("%s printed %.800s after the copy, expected %.800s", line, actual, expected)
		}
	}

	const input = `{"topic":"state/1","retained":true}` + "\n\n" + `{"topic":"state/3","payload":"later"}`
	target("pub --from-json --json", input, exitFailure, `{"outcome":"acknowledged","topic":"state/3"`)
	target("get state/1", "", exitSuccess, "on")
	target("pub renamed --from-json --retain", `{"topic":"old","payload":"x"}`, exitSuccess, "")
	target("get renamed", "", exitSuccess, "x")
	target("pub --from-json", `{"payload":"x"}`, exitFailure, "")
	for _, line := range []string{"pub", "pub a b --from-json", "pub a --from-json --retain --if-retained none"} {
		target(line, "", exitUsage, "")
	}
}
