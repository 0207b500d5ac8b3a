package verify

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/history"
)

func TestOrderTrialRequiresEachSlotOnceWithAnAllowedVersion(t *testing.T) {
	writer := newTestWorkload()
	first := writer.newWrite(history.KindPut, "", listSlots(0, orderSlotCount)).Rows
	second := writer.newWrite(history.KindPut, "", first).Rows
	both, mixed := slices.Concat(first, second), slices.Concat(first[:1], second[1:])
	for name, test := range map[string]struct {
		actual, allowed []history.Row
		expectedRules   []history.Rule
	}{
		"no row":          {},
		"either version":  {mixed, both, nil},
		"removed rows":    {first, nil, []history.Rule{history.RuleStaleRow}},
		"replaced row":    {mixed, second, []history.Rule{history.RuleStaleRow}},
		"missing row":     {first[1:], first, []history.Rule{history.RuleMissingRow}},
		"repeated row":    {slices.Concat(first[1:], second[1:2]), both, []history.Rule{history.RuleDuplicateRow}},
		"all rows absent": {nil, first, []history.Rule{history.RuleMissingRow}},
	} {
		trial := &orderTrial{run: &run{workload: newTestWorkload()}}
		trial.checkRows(test.actual, test.allowed)
		var rules []history.Rule
		for _, violation := range trial.getOperations() {
			rule, _, _ := strings.Cut(violation.Detail, ":")
			rules = append(rules, history.Rule(rule))
		}
		require.Equal(t, test.expectedRules, rules, name)
	}
}
