package verify

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/history"
)

func newTestWorkload() *workload {
	return &workload{config: &Config{}, recorder: &recorder{startTime: time.Now(), output: io.Discard}}
}

func formatViolations(w *workload) string {
	var lines []string
	for _, operation := range w.getOperations() {
		if operation.Kind == history.KindViolation {
			lines = append(lines, operation.Detail)
		}
	}
	return strings.Join(lines, "\n")
}

// newFailingScript returns a script whose first failureCount runs return err.
func newFailingScript(name string, failureCount int, err error) *script {
	return &script{name: name, run: func(context.Context, *rand.Rand) error {
		if failureCount == 0 {
			return nil
		}
		failureCount--
		return err
	}}
}

func TestScriptThatRarelySucceedsUnderLoadIsAViolation(t *testing.T) {
	w, err := newTestWorkload(), errors.New("refused")
	scripts := []*script{
		newFailingScript("rare", 28, err),
		newFailingScript("sufficient", 27, err),
		newFailingScript("paused", 30, errWritesPaused),
	}
	for _, s := range scripts {
		for range 30 {
			s.runAndCount(t.Context(), nil)
		}
	}
	w.checkScriptCounts(scripts)
	expected := `liveness: script "rare": 2 of 30 runs succeeded, expected at least one in 10`
	require.Equal(t, expected, formatViolations(w))
}

func TestScriptMustSucceedAfterTheFaults(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		w, err := newTestWorkload(), errors.New("refused")
		scripts := []*script{newFailingScript("recovering", 3, err), newFailingScript("broken", 1000, err)}
		w.checkScriptsSucceed(t.Context(), scripts)
		expected := `liveness: script "broken" without faults: no success within 45s: refused`
		require.Equal(t, expected, formatViolations(w))
	})
}

func TestEveryScriptReportsTheFailureOfItsCalls(t *testing.T) {
	w := newTestWorkload()
	var err error
	w.client, err = dialClient(clientConfig{endpoints: []string{listenOnLoopback(t).Addr().String()}})
	require.NoError(t, err)
	w.restClients = newRESTClients(w.client.config)
	defer w.client.close()
	w.scripted = &collection{}
	w.collections = []*collection{w.scripted}
	w.newWrite(history.KindPut, "", w.scripted.allocateSlots(minSlotCount))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, s := range w.listScripts() {
		require.Error(t, s.run(ctx, rand.New(rand.NewPCG(1, 0))), s.name)
	}
}
