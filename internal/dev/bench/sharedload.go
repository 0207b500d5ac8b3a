package bench

import (
	"context"
	"fmt"
	"time"
)

// LoadPart selects every Count-th batch of the rows, so that several machines can share a load. Number starts at 1.
type LoadPart struct{ Number, Count int }

// Set parses NUMBER/COUNT.
func (p *LoadPart) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d\n", &p.Number, &p.Count); err != nil || p.Number < 1 || p.Number > p.Count {
		return fmt.Errorf("the load part is %q, expected NUMBER/COUNT with a NUMBER from 1 to COUNT", text)
	}
	return nil
}

// String returns the text that Set accepts, or "" if no part is selected.
func (p *LoadPart) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Number, p.Count)
}

// Type names the value in the help of a flag.
func (*LoadPart) Type() string { return "NUMBER/COUNT" }

// hasSharedLoad reports whether other runs use the collections of this one.
func (s *Scenario) hasSharedLoad() bool { return s.ReuseLoad || s.LoadPart.Count > 0 }

// newCollectionName puts all that determines the rows of a shared load into its name.
func (s *Scenario) newCollectionName(index int) string {
	if s.hasSharedLoad() {
		return fmt.Sprintf("bench_%s_%dx%d_%d_%d", s.Workload, s.RowCount, s.Dimension, s.Seed, index)
	}
	return fmt.Sprintf("bench_%d_%d", time.Now().UnixNano(), index)
}

func (r *run) loadPart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.scenario.Timeout)
	defer cancel()
	start := time.Now()
	rowCount, err := r.insertRows(ctx, r.scenario.LoadPart)
	if err == nil {
		r.printf("loaded part %s: %d rows in %.1f s, with %d retries",
			&r.scenario.LoadPart, rowCount, time.Since(start).Seconds(), r.client.retryCount.Load())
	}
	return err
}

// checkReusedRows refuses collections that lack a part, or that an earlier run has written: the checker would report
// those differences as violations.
func (r *run) checkReusedRows(ctx context.Context) error {
	for _, m := range r.models {
		for _, check := range []struct {
			operator, problem string
			expectedCount     int64
		}{
			{">=", "an earlier run has written rows", 0},
			{"<", "a load part is missing, or an earlier run has deleted rows", m.loadedCount},
		} {
			filter := fmt.Sprintf("%s %s %d", versionField, check.operator, m.loadedCount)
			count, err := r.client.countRows(ctx, m.name, filter, true)
			if err != nil {
				return fmt.Errorf("count the loaded rows of %s: %w", m.name, err)
			}
			if count != check.expectedCount {
				return fmt.Errorf("%s has %d rows with %s, expected %d: %s",
					m.name, count, filter, check.expectedCount, check.problem)
			}
		}
	}
	r.printf("found all %d rows; waiting for indexing", r.scenario.RowCount)
	return nil
}
