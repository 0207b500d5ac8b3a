package node

import (
	"context"
	"encoding/json"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// A starting node that can connect to no verifying peer asks through etcd. Otherwise an unreachable first node would
// keep every other from starting. Starting nodes replace each other's request; the first to succeed is the next
// verifying peer.
const (
	probeRequestValue = "probe-request"
	probeAnswerValue  = "probe-answer"
	// probeRelayDelay exceeds the time after which a dead verifying peer's registration expires.
	probeRelayDelay    = 8 * time.Second
	probeRelayInterval = time.Second
)

type probeAnswer struct {
	Key     string `json:"key"`
	PeerID  string `json:"witness_id"`
	IsFound bool   `json:"is_found"`
}

// relayProbe reports whether a verifying peer has answered in time.
func (p *process) relayProbe(ctx context.Context, key string) (answer probeAnswer, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*probeRelayInterval)
	defer cancel()
	if p.env.Membership.PutValue(ctx, probeRequestValue, []byte(key)) != nil {
		return answer, false
	}
	for syncutil.Sleep(ctx, claimPollInterval) {
		encoded, err := p.env.Membership.GetValue(ctx, probeAnswerValue)
		if err == nil && json.Unmarshal(encoded, &answer) == nil && answer.Key == key {
			return answer, true
		}
	}
	return answer, false
}

// answerRelayedProbes runs on a coordinator, and on any other node until it follows one.
func (p *process) answerRelayedProbes(ctx context.Context) {
	answeredKey := ""
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(probeRelayInterval)) {
		if p.env.GetDirective() != nil && !p.env.HasCapability(CapabilityCoordinate) {
			return
		}
		key, _ := p.env.Membership.GetValue(ctx, probeRequestValue) // After an error it is nil.
		if len(key) > 0 && string(key) != answeredKey && p.answerProbe(ctx, string(key)) == nil {
			answeredKey = string(key)
		}
	}
}

func (p *process) answerProbe(ctx context.Context, key string) error {
	response, err := peerService{env: p.env}.FindProbe(ctx, &seguepb.FindProbeRequest{Key: key})
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(probeAnswer{Key: key, PeerID: p.config.ID, IsFound: response.GetFound()})
	if err != nil {
		return err
	}
	return p.env.Membership.PutValue(ctx, probeAnswerValue, encoded)
}
