package state

import (
	"context"
	"strings"

	"github.com/segue-db/segue/internal/storage/catalog"
)

// maxReportedErrors bounds the errors that a collection remembers.
const maxReportedErrors = 256

// ReportErrorLocked requests an audit for an error of a replica or a task that names an object of the collection.
// A replica repeats its error in each report, so a message that an audit has taken requests no other.
func (c *Collection) ReportErrorLocked(message string) {
	if !c.reportedErrors[message] && strings.Contains(message, catalog.FormatCollectionPrefix(c.ID)) {
		c.RequestAuditLocked(message)
	}
}

// RequestAuditLocked requests an audit, which verifies the files that reportedErrors name.
func (c *Collection) RequestAuditLocked(reportedErrors ...string) {
	if c.reportedErrors == nil || len(c.reportedErrors) >= maxReportedErrors {
		c.reportedErrors = map[string]bool{}
	}
	for _, message := range reportedErrors {
		c.reportedErrors[message] = false
	}
	c.IsAuditRequested = true
}

// TakeAuditRequestLocked ends the request for an audit, and returns its errors. An audit that nothing has requested
// forgets the earlier errors, so that one which is still reported is examined again.
func (c *Collection) TakeAuditRequestLocked() (reportedErrors []string) {
	if !c.IsAuditRequested {
		clear(c.reportedErrors)
	}
	for message, isTaken := range c.reportedErrors {
		if !isTaken {
			reportedErrors, c.reportedErrors[message] = append(reportedErrors, message), true
		}
	}
	c.IsAuditRequested = false
	return reportedErrors
}

// RequestAudit is RequestAuditLocked for a collection, if that exists.
func (c *Cluster) RequestAudit(collectionID uint64, reportedErrors ...string) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if collection := c.Collections[collectionID]; collection != nil {
		collection.RequestAuditLocked(reportedErrors...)
	}
}

// WaitForIntactCollection is WaitForCollection that also waits for the first audit, and fails on blocking damage.
func (c *Cluster) WaitForIntactCollection(
	ctx context.Context, collectionID uint64, isDone func(*Collection) bool,
) error {
	var damage error
	err := c.WaitForCollection(ctx, collectionID, func(collection *Collection) bool {
		damage = c.Mirror.CheckIntact(collectionID)
		return damage != nil || collection.IsIntact && isDone(collection)
	})
	if err != nil {
		return err
	}
	return damage
}
