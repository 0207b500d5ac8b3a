package objstore

import (
	"context"
	"crypto/rand"
	"time"
)

const (
	// ProbePrefix holds the short-lived objects with which nodes test the store.
	ProbePrefix = "probes/"
	// probeTimeout bounds a probe, so that its caller can report a store that has stopped answering.
	probeTimeout = 30 * time.Second
	// cleanupTimeout is the time that a cancelled probe has to finish, and then that its deletion has.
	cleanupTimeout = 2 * time.Second
)

// RunProbe calls probe with an unused key, and then deletes that key. The context of probe ends only
// cleanupTimeout after ctx, because an abandoned PUT could be applied after the deletion.
func RunProbe(ctx context.Context, store Store, probe func(ctx context.Context, key string) error) error {
	key := ProbePrefix + rand.Text()
	probeContext, cancelProbe := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancelProbe()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancelProbe) })()
	err := probe(probeContext, key)

	deleteContext, cancelDelete := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancelDelete()
	_ = Delete(deleteContext, store, key) // ProbeCollector deletes what remains.
	return err
}

// ProbeUpload uploads a small object with retries, and passes the outcome to report before it deletes the object.
func ProbeUpload(ctx context.Context, store Store, timeout time.Duration, report func(error)) {
	_ = RunProbe(ctx, store, func(ctx context.Context, key string) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		report(Create(ctx, store, key, []byte(key), nil))
		return nil
	})
}

// ProbeCollector deletes the probes of processes that were killed or lost the store.
type ProbeCollector struct {
	Store        Store
	previousKeys map[string]bool
}

// DeleteAbandoned deletes the probes that the previous call has listed too. The time between two calls
// must exceed probeTimeout.
func (c *ProbeCollector) DeleteAbandoned(ctx context.Context) error {
	objects, err := c.Store.List(ctx, ProbePrefix, "", 0)
	if err != nil {
		return err
	}
	keys := map[string]bool{}
	for _, object := range objects {
		if !c.previousKeys[object.Key] {
			keys[object.Key] = true
		} else if err := c.Store.Delete(ctx, object.Key); err != nil {
			return err
		}
	}
	c.previousKeys = keys
	return nil
}
