package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

// willWorkload has a will delay of 10 s, and a server fault from 200 s to 210 s.
const willWorkload = `duration_s = 400
[real_phones]
session_expiry_s = 600
will_delay_s = 10
[[topic_class]]
name = 'c'
[[fault]]
at_s = 200
duration_s = 10
action = 'kill'
target = 'broker'`

// buildWillLog parses events of the form "WHAT@SECONDS" that follow a first connection, attempt 1. WHAT is "close"
// by the workload, "break" by the server, "dial", "connack", "return" for both of those, or "will=ATTEMPT".
func buildWillLog(events string, origin time.Duration) *WillLog {
	log := &WillLog{}
	for word := range strings.FieldsSeq("return@-5 " + events) {
		what, seconds, _ := strings.Cut(word, "@")
		now := origin + workload.ConvertSeconds(parseNumber(seconds))
		switch name, attempt, _ := strings.Cut(what, "="); name {
		case "close":
			log.AppendDisconnect(now, 0)
		case "break":
			log.AppendDisconnect(now, 2*time.Second)
		case "dial":
			log.AppendAttempt(now)
		case "return":
			log.AppendAttempt(now)
			fallthrough
		case "connack":
			log.AppendConnect(now)
		default:
			log.AppendWill(now, int(parseNumber(attempt)))
		}
	}
	return log
}

func TestWills(t *testing.T) {
	plan, err := workload.NewPlan(workload.Parameters{Text: willWorkload, Scale: 1})
	if err != nil {
		t.Fatal(err)
	}
	var (
		permitted = WillResult{ReceivedCount: 1}
		required  = WillResult{ReceivedCount: 1, RequiredCount: 1}
		missing   = WillResult{RequiredCount: 1, MissingCount: 1}
		wrong     = WillResult{ReceivedCount: 1, FalseCount: 1}
	)
	for _, test := range []struct {
		name, events string
		expected     WillResult
	}{
		{"connected", "", WillResult{}},
		{"will of an open connection", "will=1@50", wrong},
		{"will of no connection", "close@0 will=7@10 return@11", wrong},
		{"back within the delay", "close@0 return@9", WillResult{}},
		{"will despite a return within the delay", "close@0 return@9 will=1@10", wrong},
		{"away", "close@0 will=1@10 return@15", required},
		{"away without a will", "close@0 return@15", missing},
		{"away until the end without a will", "close@0", missing},
		{"will before its delay", "close@0 will=1@9 return@11", wrong},
		{"will twice", "close@0 will=1@10 will=1@11 return@15", WillResult{2, 1, 0, 0, 1, 0}},
		{"return races the will", "close@0 return@11", WillResult{}},
		{"will on its way at the return", "close@0 return@11 will=1@12", permitted},
		{"will long after the return", "close@0 return@11 will=1@40", wrong},
		{"second absence has no will", "close@0 will=1@10 return@15 close@20 return@35", WillResult{1, 2, 1, 0, 0, 0}},
		{"old will in a second absence", "close@0 return@2 close@3 will=1@13 return@14", wrong},
		{"reconnect after a crash", "break@0 dial@1 return@2 will=1@20", wrong},
		{"handshake backlog", "break@0 dial@1 will=1@10 connack@14", WillResult{ReceivedCount: 1, InvoluntaryCount: 1}},
		{"will of a broken handshake", "close@0 will=1@10 dial@15 will=2@26 return@30", WillResult{2, 1, 0, 0, 0, 0}},
		{"fault postpones the will", "close@195 return@240", WillResult{}},
		{"fault loses the will", "close@195 return@255", missing},
	} {
		const origin = time.Hour
		if actual := buildWillLog(test.events, origin).Check(plan, origin, origin+plan.End, 0); actual != test.expected {
			t.Errorf("%s: result = %+v, expected %+v", test.name, actual, test.expected)
		}
	}
	if actual := buildWillLog("close@0 return@15", 0).Check(plan, 0, plan.End, 5*time.Second); actual != (WillResult{}) {
		t.Errorf("result after a stall of 5 s = %+v, expected no required will", actual)
	}
	if actual := buildWillLog("close@195 return@255", 0).Check(plan, 0, plan.End, 5*time.Second); actual != missing {
		t.Errorf("result after a fault with a pause of 5 s = %+v, expected %+v", actual, missing)
	}
}
