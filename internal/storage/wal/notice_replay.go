package wal

import (
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// An owner acknowledges a delivery notice before it logs it. So the sender repeats its recent notices to a new owner.

const (
	// noticeRetention exceeds noticeCommitDelay by the time of a slow PUT.
	noticeRetention = noticeCommitDelay + 3*time.Second
	// termCheckInterval is below noticeWaitTimeout, so that a lookup at a new owner waits for the repeated notice.
	termCheckInterval = noticeWaitTimeout / 2
)

// recentNotices has the acknowledged notices of one log that its owner may not have logged, oldest first.
// runNoticeReplay runs while there are any.
type recentNotices struct {
	mutex   sync.Mutex
	notices []*Request
}

// retainNotice takes ownership of notice, which has the token of its acknowledged attempt.
func (l *logClient) retainNotice(notice *Request) {
	r := &l.recentNotices
	r.mutex.Lock()
	defer r.mutex.Unlock()
	notice.StartTime = time.Now()
	if r.notices = append(r.notices, notice); len(r.notices) == 1 {
		go l.runNoticeReplay()
	}
}

func (l *logClient) runNoticeReplay() {
	for hasNotices := true; hasNotices && syncutil.SleepOrWake(l.ctx, termCheckInterval, l.route.Load().replaced); {
		checkTime := time.Now()
		token, err := l.fetchToken(l.ctx, seguepb.LogClient.GetAppendStatus, controlTimeout)
		if err != nil {
			continue
		}
		var lost []*Request
		lost, hasNotices = l.recentNotices.takeLostNotices(token.GetTerm(), checkTime)
		for _, notice := range lost {
			_ = l.SendNotice(l.ctx, &Request{Log: notice.Log, ID: notice.ID, CollectionID: notice.CollectionID})
		}
	}
}

// takeLostNotices removes and returns the notices of other terms. It also removes those that term, which was active
// after checkTime, has had noticeRetention to log.
func (r *recentNotices) takeLostNotices(term uint64, checkTime time.Time) (lost []*Request, hasNotices bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notices = slices.DeleteFunc(r.notices, func(notice *Request) bool {
		if notice.token.Term != term {
			lost = append(lost, notice)
			return true
		}
		return checkTime.Sub(notice.StartTime) > noticeRetention
	})
	return lost, len(r.notices) > 0
}
