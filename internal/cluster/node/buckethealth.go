package node

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// bucketFaultTimeout is how long a small request is retried before the node reports that it cannot use the bucket.
const bucketFaultTimeout = 10 * time.Second

// bucketHealth holds the outcomes of the node's last poll of the cluster record and of its last upload probe.
type bucketHealth struct {
	mutex                  sync.Mutex
	readError, uploadError error
}

func (h *bucketHealth) recordRead(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.readError = nil
	// Any other error concerns the record's content.
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, objstore.ErrRejected) {
		h.readError = err
	}
}

func (h *bucketHealth) recordUpload(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.uploadError = err
}

// formatError returns the value of NodeReport.bucket_error.
func (h *bucketHealth) formatError() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := cmp.Or(h.readError, h.uploadError); err != nil {
		// The text can quote the store's response, and a report with invalid UTF-8 cannot be sent.
		return strings.ToValidUTF8(err.Error(), "?")
	}
	return ""
}

// probeUploads tests uploads until ctx ends, but only while there is a reason to doubt them.
func (p *process) probeUploads(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(gatePollInterval)) {
		if p.store.HasFailedUpload() || p.env.GetDirective().GetRequestsUploadProbe() {
			objstore.ProbeUpload(ctx, p.store, bucketFaultTimeout, p.bucketHealth.recordUpload)
		} else {
			p.bucketHealth.recordUpload(nil)
		}
	}
}
