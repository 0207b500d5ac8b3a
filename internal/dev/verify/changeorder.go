package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// This file overlaps one call with one change of the catalog, in an order that random faults almost never produce.
// Each script has one correct result for any timing: the durations only make a defect likely to show.

const (
	orderSlotCount = 64
	// orderShardCount gives a collection a shard in each log of a default cluster.
	orderShardCount = 4
	// holdDuration is the time for which a part of a write or a flush waits for another client's call. A write needs
	// several round trips to a delayed log owner, which must fit into requestTimeout.
	holdDuration = 400 * time.Millisecond
	// shortTTLSeconds is the age at which the scripts let rows expire.
	shortTTLSeconds = 4
	// expiryWait exceeds shortTTLSeconds by more than the error of the cluster time.
	expiryWait = (shortTTLSeconds + 1) * time.Second
)

// orderTrial is one run of a script, in a collection of its own. After a failure it is abandoned.
type orderTrial struct {
	*run
	table
	scriptName string
	random     *rand.Rand
}

// trialStep is a call of an orderTrial.
type trialStep = func(context.Context, *client) error

// listChangeOrderScripts returns scripts for a cluster without other faults.
func (r *run) listChangeOrderScripts() (scripts []*script) {
	addScript := func(name string, isPossible bool, runTrial func(*orderTrial, context.Context) error) {
		if !isPossible {
			return
		}
		scripts = append(scripts, &script{name: name, run: func(ctx context.Context, random *rand.Rand) error {
			trial, start := &orderTrial{r, table{name: r.allocateName("order")}, name, random}, r.getTime()
			err := runTrial(trial, ctx)
			r.addEvent("script %q ended after %.1f s: error %v", name, (r.getTime() - start).Seconds(), err)
			return err
		}})
	}
	hasFeatures := r.config.Features
	canInject := func(faultName string) bool {
		return hasFeatures && r.cluster != nil &&
			(len(r.config.Faults) == 0 || slices.Contains(r.config.Faults, faultName))
	}
	addScript("write across a partition's drop", canInject("slow"), (*orderTrial).delayWriteAcrossDrop)
	addScript("snapshot across a partition's drop", canInject("flush-stall"), (*orderTrial).delaySnapshotAcrossDrop)
	addScript("resent write after a partition's drop", hasFeatures, (*orderTrial).resendWriteAfterDrop)
	addScript("resent drop of an absent partition", hasFeatures, (*orderTrial).resendDropAfterCreation)
	addScript("raised TTL", hasFeatures, (*orderTrial).raiseTTLAfterExpiry)
	addScript("search iterator across a lowered TTL", hasFeatures, (*orderTrial).lowerTTLDuringIteration)
	// The token of a running cluster may lack the right to change roles.
	hasOperatorToken := r.cluster != nil && r.client.config.token != ""
	addScript("resent creation of a role", hasOperatorToken, (*orderTrial).resendRoleCreation)
	return scripts
}

// runSteps returns the first error.
func (t *orderTrial) runSteps(ctx context.Context, steps ...trialStep) error {
	for _, step := range steps {
		if err := step(ctx, t.client); err != nil {
			return err
		}
	}
	return nil
}

func (t *orderTrial) createCollection(ctx context.Context, sender *client) error {
	return sender.createCollection(ctx, t.table, orderShardCount)
}

// bindUpsert returns new versions of every slot, and the call that writes them.
func (t *orderTrial) bindUpsert(partition string) ([]history.Row, trialStep) {
	rows := t.newWrite(history.KindPut, t.name, listSlots(0, orderSlotCount)).Rows
	return rows, bindRequest(milvuspb.MilvusServiceClient.Upsert, &milvuspb.UpsertRequest{
		CollectionName: t.name, PartitionName: partition, NumRows: orderSlotCount, FieldsData: t.encodeRows(rows),
	})
}

// bindKey returns a step whose repetitions are resends. Unlike a lost response, a key needs no timing.
func (t *orderTrial) bindKey(step trialStep) trialStep {
	key := t.allocateName("key")
	return func(ctx context.Context, sender *client) error { return step(withIdempotencyKey(ctx, key), sender) }
}

func bindSleep(duration time.Duration) trialStep {
	return func(ctx context.Context, _ *client) error {
		syncutil.Sleep(ctx, duration)
		return ctx.Err()
	}
}

func scanOrderSlots(ctx context.Context, sender *client, t table) ([]history.Row, error) {
	operation := newScan(t.name, true, 0, orderSlotCount)
	err := sender.queryRows(ctx, t, operation, formatRangeFilter(0, orderSlotCount))
	return operation.Rows, err
}

func (t *orderTrial) reportViolation(rule history.Rule, format string, arguments ...any) {
	t.addViolation(rule, "script %q: %s: %s", t.scriptName, t.name, fmt.Sprintf(format, arguments...))
}

// checkRows requires each slot once, with one of the allowed versions. Without any, it requires no row.
func (t *orderTrial) checkRows(actual, allowed []history.Row) {
	slots := map[int64]bool{}
	for _, row := range actual {
		if !slices.Contains(allowed, row) {
			t.reportViolation(history.RuleStaleRow, "slot %d has the removed version %d", row.Slot, row.Version)
			return
		}
		slots[row.Slot] = true
	}
	if len(slots) < len(actual) {
		t.reportViolation(history.RuleDuplicateRow, "%d rows have %d slots", len(actual), len(slots))
	} else if len(allowed) > 0 && len(actual) < orderSlotCount {
		t.reportViolation(history.RuleMissingRow, "%d rows, expected %d", len(actual), orderSlotCount)
	}
}

// bindCheck returns checkRows for a strong read of source.
func (t *orderTrial) bindCheck(source table, allowed []history.Row) trialStep {
	return func(ctx context.Context, sender *client) error {
		rows, err := scanOrderSlots(ctx, sender, source)
		if errors.Is(err, errWrongContent) {
			t.reportViolation(history.RuleRowContent, "%v", err)
		} else if err == nil {
			t.checkRows(rows, allowed)
		}
		return err
	}
}

// delayLogOwner delays what one proxy sends to one log owner, until restore. It returns a client of that proxy.
func (t *orderTrial) delayLogOwner(ctx context.Context) (proxy *client, restore func() error, err error) {
	status, err := t.getStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	ownerIndex := slices.IndexFunc(
		status.GetNodes(),
		func(node *seguepb.NodeStatus) bool { return len(node.GetLogs()) > 0 },
	)
	proxies := t.listNodes(localcluster.RoleProxy)
	if ownerIndex < 0 || len(proxies) == 0 {
		return nil, nil, errors.New("the cluster has no log owner or no proxy")
	}
	id, address := proxies[0].ID, status.GetNodes()[ownerIndex].GetRegistration().GetAddress()
	restore = func() error { return t.cluster.PartitionNode(context.WithoutCancel(ctx), id, emulator.Partition{}) }
	if err := t.cluster.PartitionNode(
		ctx,
		id,
		emulator.Partition{Delay: holdDuration, DelayedAddress: address},
	); err != nil {
		return nil, nil, errors.Join(err, restore())
	}
	// The first endpoint is the balancer, and the proxies follow.
	return t.client.selectEndpoint(1), restore, nil
}

// delayWriteAcrossDrop drops a partition when an upsert into it has reached only some logs, and then writes its keys.
// That upsert precedes the drop or has no effect, so the later rows stay.
func (t *orderTrial) delayWriteAcrossDrop(ctx context.Context) (err error) {
	if err := t.runSteps(ctx, t.createCollection, t.createNamedPartition); err != nil {
		return err
	}
	delayedProxy, restore, err := t.delayLogOwner(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restore()) }()
	_, upsertIntoPartition := t.bindUpsert(namedPartition)
	laterRows, upsertLater := t.bindUpsert(defaultPartition)
	writing, endWrite := context.WithCancel(ctx)
	go func() {
		defer endWrite()
		_ = upsertIntoPartition(ctx, delayedProxy)
	}()
	otherProxy := t.client.selectEndpoint(len(t.client.connections) - 1)
	for syncutil.Sleep(writing, holdDuration/20) {
		if rows, _ := scanOrderSlots(writing, otherProxy, t.table); len(rows) > 0 {
			break
		}
	}
	if err = t.dropNamedPartition(ctx, otherProxy); err == nil {
		err = upsertLater(ctx, otherProxy)
	}
	if <-writing.Done(); err != nil {
		return err
	}
	return t.bindCheck(t.table, laterRows)(ctx, otherProxy)
}

// delaySnapshotAcrossDrop moves rows out of a partition and drops it while a snapshot waits for its flush. The rows
// exist at every moment, so the snapshot has them.
func (t *orderTrial) delaySnapshotAcrossDrop(ctx context.Context) error {
	if err := t.runSteps(ctx, t.createCollection, t.createNamedPartition); err != nil {
		return err
	}
	conditions := baseConditions
	conditions.RefusedUploadKeyPart = "/data/"
	allowUploads := sync.OnceFunc(t.applyConditions(context.WithoutCancel(ctx), conditions))
	defer allowUploads()
	firstRows, upsertIntoPartition := t.bindUpsert(namedPartition)
	movedRows, moveRows := t.bindUpsert(defaultPartition)
	if err := t.runSteps(ctx, upsertIntoPartition); err != nil {
		return err
	}
	snapshotName, restored := t.allocateName("snapshot"), table{name: t.allocateName("restore")}
	snapshotResult := make(chan error, 1)
	go func() { snapshotResult <- t.admin.CreateSnapshot(ctx, snapshotName, t.name) }()
	err := t.runSteps(ctx, bindSleep(holdDuration), moveRows)
	defer time.AfterFunc(holdDuration, allowUploads).Stop()
	if err == nil {
		// The drop may wait for the snapshot, and time out.
		_ = t.dropNamedPartition(ctx, t.client)
	}
	if err := cmp.Or(err, <-snapshotResult); err != nil {
		return err
	}
	if err := t.admin.RestoreSnapshot(ctx, snapshotName, restored.name); err != nil {
		return err
	}
	return retryUntilSuccess(ctx, snapshotTimeout, func(ctx context.Context) error {
		return t.runSteps(ctx, t.bindCheck(restored, slices.Concat(firstRows, movedRows)))
	})
}

// resendWriteAfterDrop requires that the resend of an applied write is not reported as one that wrote no row.
func (t *orderTrial) resendWriteAfterDrop(ctx context.Context) error {
	_, upsert := t.bindUpsert(namedPartition)
	upsert = t.bindKey(upsert)
	if err := t.runSteps(ctx, t.createCollection, t.createNamedPartition, upsert, t.dropNamedPartition); err != nil {
		return err
	}
	if err := upsert(ctx, t.client); isModelError(err) {
		t.reportViolation(history.RuleRefusedWrite, "the resend of an acknowledged upsert is refused: %v", err)
	} else if isRefusal(err) {
		// UNAVAILABLE covers only this attempt.
		return err
	}
	return t.runSteps(ctx, t.bindCheck(t.table, nil))
}

// resendDropAfterCreation requires that the resend of a drop that changed nothing keeps a later partition.
func (t *orderTrial) resendDropAfterCreation(ctx context.Context) error {
	rows, upsert := t.bindUpsert(namedPartition)
	drop := t.bindKey(t.dropNamedPartition)
	if err := t.runSteps(ctx, t.createCollection, drop, t.createNamedPartition, upsert); err != nil {
		return err
	}
	// The resend may succeed or fail.
	_ = drop(ctx, t.client)
	return t.runSteps(ctx, t.bindCheck(t.table, rows))
}

// raiseTTLAfterExpiry requires that rows that a lowered TTL has removed from a strong read stay removed.
func (t *orderTrial) raiseTTLAfterExpiry(ctx context.Context) error {
	_, upsert := t.bindUpsert(defaultPartition)
	setLongTTL := t.bindTTLChange(longTTLSeconds)
	err := t.runSteps(ctx, t.createCollection, setLongTTL, upsert, bindSleep(expiryWait),
		t.bindTTLChange(strconv.Itoa(shortTTLSeconds)))
	if err != nil {
		return err
	}
	if rows, err := scanOrderSlots(ctx, t.client, t.table); err != nil || len(rows) > 0 {
		return cmp.Or(err, fmt.Errorf("%d rows have not expired", len(rows)))
	}
	return t.runSteps(ctx, setLongTTL, t.bindCheck(t.table, nil))
}

// lowerTTLDuringIteration writes the rows again after a search iterator's first page, and sets a TTL that only their
// earlier versions exceed. The iterator must return the rows of its first page, or fail.
func (t *orderTrial) lowerTTLDuringIteration(ctx context.Context) error {
	rows, upsert := t.bindUpsert(defaultPartition)
	_, refreshRows := t.bindUpsert(defaultPartition)
	if err := t.runSteps(ctx, t.createCollection, t.bindTTLChange(longTTLSeconds), upsert); err != nil {
		return err
	}
	lowerTTL := sync.OnceValue(func() error {
		return t.runSteps(ctx, bindSleep(expiryWait), refreshRows, t.bindTTLChange(strconv.Itoa(shortTTLSeconds)))
	})
	operation, filter := newScan(t.name, true, 0, orderSlotCount), formatRangeFilter(0, orderSlotCount)
	if err := t.client.iterateSearch(
		ctx,
		t.table,
		operation,
		filter,
		orderSlotCount/2,
		getVector(1),
		lowerTTL,
	); err != nil {
		return err
	}
	t.checkRows(operation.Rows, rows)
	return nil
}

// resendRoleCreation requires that a resend does not restore a dropped role.
func (t *orderTrial) resendRoleCreation(ctx context.Context) error {
	// Only the proxy that has removed a role knows that at once, so the calls avoid the balancer.
	proxy := t.client.selectEndpoint(1 + t.random.IntN(len(t.client.connections)-1))
	role := &milvuspb.RoleEntity{Name: t.name}
	create := t.bindKey(bindRequest(milvuspb.MilvusServiceClient.CreateRole, &milvuspb.CreateRoleRequest{Entity: role}))
	if err := create(ctx, proxy); err != nil {
		return err
	}
	drop := bindRequest(milvuspb.MilvusServiceClient.DropRole, &milvuspb.DropRoleRequest{RoleName: t.name})
	if err := drop(ctx, proxy); err != nil {
		return err
	}
	// The resend may succeed or fail.
	_ = create(ctx, proxy)
	response, err := callMethod(ctx, proxy, nil, milvuspb.MilvusServiceClient.SelectRole, &milvuspb.SelectRoleRequest{})
	hasRole := func(result *milvuspb.RoleResult) bool { return result.GetRole().GetName() == t.name }
	if slices.ContainsFunc(response.GetResults(), hasRole) {
		t.reportViolation(history.RuleCallOrder, "the resend has restored the dropped role")
	}
	return err
}
