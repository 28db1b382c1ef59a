package catalog

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// BansPath answers GET with a control.BanList. PUT ?subject=SUBJECT bans a subject and DELETE ends its ban;
// both answer with a BanResponse.
const BansPath = PathPrefix + "bans"

// BanResponse is the result of a ban or its end.
type BanResponse struct {
	Subject string `json:"subject"`
	Banned  bool   `json:"banned"`
	// Changed is false if that was the case already.
	Changed bool `json:"changed"`
	// Confirmed is set if every node enforces the resulting list. The previous release neither sets nor forwards it.
	Confirmed bool `json:"confirmed"`
	// UnconfirmedNodes have not reported the resulting list. They get it with their next session.
	UnconfirmedNodes []string `json:"unconfirmed_nodes,omitempty"`
}

// AttachBanListener calls applyBans with the sorted banned subjects, now and at each change. It must not block.
// It calls each confirm once those bans are enforced, in the order of its own calls.
//
// A broker learns them with the catalog's state. A gateway gets them in its session, and before it first
// serves clients from any broker, so they also hold while the catalog has no leader.
func (a *Agent) AttachBanListener(applyBans func(subjects []string, confirm func())) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.applyBans = applyBans
	a.enforceBans()
}

// AttachGatewayLister supplies the gateways that have a link to this broker. They serve clients even before their first
// session, so a leader expects their confirmation of a ban too.
func (a *Agent) AttachGatewayLister(listLinkedGateways func(context.Context) ([]wire.NodeInfo, error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.listLinkedGateways = listLinkedGateways
}

// adoptBans ignores a list that is nil or not newer. The caller holds the mutex.
func (a *Agent) adoptBans(bans *control.BanList) {
	if bans != nil && bans.Version > a.bans.Version {
		a.setBans(bans)
	}
}

// setBans runs under the mutex.
func (a *Agent) setBans(bans *control.BanList) {
	a.bans = *bans
	a.saveSignal.Notify()
	a.enforceBans()
}

// enforceBans runs under the mutex. A node without a listener has no clients yet, so it confirms at once.
func (a *Agent) enforceBans() {
	version := a.bans.Version
	confirm := func() {
		a.enforcedBanVersion.Store(version)
		a.reportSignal.Notify()
	}
	if a.applyBans == nil {
		confirm()
	} else {
		a.applyBans(a.bans.Subjects, confirm)
	}
}

// selectNewerBans returns nil unless bans is newer than version.
func selectNewerBans(bans control.BanList, version uint64) *control.BanList {
	if bans.Version <= version {
		return nil
	}
	return &bans
}

func (a *Agent) addBanHandlers(mux *http.ServeMux) {
	mux.Handle("GET "+BansPath, serveJSON(func(r *http.Request) (any, error) {
		bans := control.BanList{}
		err := a.queryLeaderWithRetry(r.Context(), query{Operation: operationListBans}, &bans)
		bans.Subjects = append([]string{}, bans.Subjects...)
		return bans, err
	}))
	for method, kind := range map[string]operation{http.MethodPut: operationBan, http.MethodDelete: operationUnban} {
		mux.Handle(method+" "+BansPath, serveJSON(func(r *http.Request) (any, error) {
			subject := r.URL.Query().Get("subject")
			if err := wire.ValidateSubject(subject); err != nil {
				return nil, badRequestError{err}
			}
			var response BanResponse
			return &response, a.queryLeaderWithRetry(r.Context(), query{Operation: kind, Subject: subject}, &response)
		}))
	}
}

func (l *leader) changeBan(q query) (*BanResponse, error) {
	response := &BanResponse{Subject: q.Subject, Banned: q.Operation == operationBan}
	var err error
	response.Changed, err = l.commit(func(_ time.Duration, state *control.State) (*control.Change, error) {
		return state.SetBanned(q.Subject, response.Banned)
	})
	if !response.Changed {
		return response, err
	}
	l.agent.logger.Info("ban changed", "subject", q.Subject, "banned", response.Banned)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range l.sessions {
		current.sendSignal.Notify()
	}
	return response, nil
}

// gatewayMoveTimeout is how long a gateway can keep its session with a leader that hangs. It has no port for an announcement.
const gatewayMoveTimeout = gatewayHeartbeatInterval + control.SilenceTimeout

// banConfirmationTimeout limits how long an unreachable node delays a ban.
const banConfirmationTimeout = purgeConfirmationTimeout

// changeAndConfirmBan is changeBan, followed by a wait for the brokers' saves and for every node's confirmation.
func (l *leader) changeAndConfirmBan(q query) (*BanResponse, error) {
	response, err := l.changeBan(q)
	if err != nil {
		return nil, err
	}
	version, changedAt := l.node.fsm.getState().Bans.Version, time.Now()
	l.waitForSaves()
	for {
		// The gateways may still have their sessions with the previous leader.
		isTimedOut := time.Since(changedAt) > banConfirmationTimeout && time.Since(l.startedAt) > gatewayMoveTimeout
		if isTimedOut {
			// A gateway sends its notice before its drain, so it gets the full timeout to open a session.
			l.mutex.Lock()
			l.removeStoppedGateways()
			l.mutex.Unlock()
		}
		response.UnconfirmedNodes = l.listNodesWithoutBans(version)
		response.Confirmed = len(response.UnconfirmedNodes) == 0
		if response.Confirmed || isTimedOut {
			return response, nil
		}
		if !wakeup.Wait(l.ctx, minReportInterval, nil) {
			return nil, errNoLeader
		}
	}
}

// listNodesWithoutBans returns the names of the nodes that have not reported a ban list of at least version.
func (l *leader) listNodesWithoutBans(version uint64) (names []string) {
	brokers := l.node.fsm.getState().Brokers
	l.agent.mutex.Lock()
	listLinkedGateways := l.agent.listLinkedGateways
	l.agent.mutex.Unlock()
	var linkedGateways []wire.NodeInfo
	if listLinkedGateways != nil {
		ctx, cancel := context.WithTimeout(l.ctx, requestTimeout)
		defer cancel()
		var err error
		if linkedGateways, err = listLinkedGateways(ctx); err != nil {
			names = append(names, l.agent.config.Self.Name)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	checkNode := func(info wire.NodeInfo) {
		current := l.sessions[info.ID]
		if (current == nil || current.banVersion < version) && !slices.Contains(names, info.Name) {
			names = append(names, info.Name)
		}
	}
	for _, broker := range brokers {
		if !broker.Lost {
			checkNode(broker.Info)
		}
	}
	for _, gateway := range l.history.Gateways {
		checkNode(gateway.Info)
	}
	for _, gateway := range linkedGateways {
		checkNode(gateway)
	}
	return names
}

// checkBanVersion returns nil if this leader's list may replace a gateway's of the given version, which may be nil. A higher one
// means that this leader has been deposed, or that the catalog was restored from copies of its directories.
func (l *leader) checkBanVersion(gatewayName string, version *uint64) error {
	if version == nil || *version <= l.node.fsm.getState().Bans.Version {
		return nil
	}
	if err := l.confirmLeadership(); err != nil {
		return err
	}
	l.agent.logger.Warn("replacing a gateway's newer bans; the catalog was restored from a copy", "gateway", gatewayName)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.history.AddEvent(time.Now(), problem.Warning, "%s had newer bans than the catalog, whose data directories were restored from copies; "+
		"check `hivelane bans` and `hivelane retention list`", gatewayName)
	return nil
}

// IsBanned reports whether the newest list that this node has seen bans subject.
func (a *Agent) IsBanned(subject string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Contains(a.bans.Subjects, subject)
}
