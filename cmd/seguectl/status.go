package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
)

func newStatusCommand(connection *connectionFlags) *cobra.Command {
	var asJSON, watch, listsShards bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the gate, the collections, the nodes and the progress of conversion",
		Args:  cobra.NoArgs,
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
				output := command.OutOrStdout()
				for {
					cluster, err := client.GetDetailedStatus(ctx)
					if watch && ctx.Err() != nil {
						return nil
					} else if err != nil {
						return err
					}
					switch report := admin.NewReport(cluster); {
					case asJSON && watch:
						err = json.NewEncoder(output).Encode(report)
					case asJSON:
						err = printJSON(output, report)
					case watch:
						fmt.Fprintf(output, "\n%s\n", time.Now().Format(time.TimeOnly))
						fallthrough
					default:
						err = printStatus(output, report, listsShards)
					}
					if err != nil || !watch {
						return err
					}
					select {
					case <-ctx.Done():
						return nil
					case <-time.After(time.Second):
					}
				}
			},
		),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON; with --watch, one object per line")
	command.Flags().BoolVar(&listsShards, "shards", false, "also list each shard and the nodes of its replicas")
	command.Flags().BoolVar(&watch, "watch", false, "print the status every second until interrupted")
	return command
}

func printStatus(output io.Writer, report admin.Report, listsShards bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster\t%s\n", report.ClusterID)
	fmt.Fprintf(table, "gate\t%s, writing generation %d", report.Gate, report.WriteGeneration)
	if report.PendingGeneration != 0 {
		fmt.Fprintf(table, ", finalizing generation %d", report.PendingGeneration)
	}
	fmt.Fprintln(table)
	fmt.Fprintf(table, "rollback allowed\t%s\n", formatRollback(report))
	fmt.Fprintf(
		table,
		"serving\t%t (%d under-replicated shards, search p99 %.1f ms)\n",
		report.Serving,
		report.UnderReplicatedShardCount,
		report.SearchP99Milliseconds,
	)
	for _, name := range slices.Sorted(maps.Keys(report.Recalls)) {
		measured := report.Recalls[name]
		fmt.Fprintf(table, "recall\t%s: %.3f at effort %.1f (%d audits)",
			name, measured.Recall, measured.MeanEffort, measured.AuditCount)
		if measured.LowestRecallShare > 0 {
			fmt.Fprintf(table, ", %.3f for the worst %.1f%%", measured.LowestRecall, 100*measured.LowestRecallShare)
		}
		fmt.Fprintln(table)
	}
	for _, risk := range report.ZoneRisks {
		fmt.Fprintf(table, "zone risk\t%s\n", risk)
	}
	for _, damage := range report.Damages {
		fmt.Fprintf(table, "damaged\t%s: %s (see seguectl repair)\n", damage.Key, damage.Problem)
	}
	for _, version := range slices.Sorted(maps.Keys(report.Segments)) {
		fmt.Fprintf(
			table,
			"format v%d\t%d segments, %s\n",
			version,
			report.Segments[version],
			formatMiB(report.BytesByVersion[version]),
		)
	}
	fmt.Fprintf(table, "conversion\t%s\n", formatConversion(report))
	for _, blocker := range report.Conversion.Blockers {
		fmt.Fprintf(table, "\tblocked: %s\n", blocker)
	}
	fmt.Fprintf(
		table,
		"background\t%d tasks, %s unflushed, %s unreferenced, budget %s/s\n\n",
		report.RunningTaskCount,
		formatMiB(
			report.UnflushedBytes,
		),
		formatMiB(report.UnreferencedBytes),
		formatMiB(report.Conversion.BudgetBytesPerSecond),
	)
	printCollections(table, report.Collections, listsShards)
	fmt.Fprintln(table, "NODE\tROLE\tGENERATION\tADDRESS\tREPLICAS\tLOGS\tMEMORY\tBUILD\tSTATE")
	for _, node := range report.Nodes {
		fmt.Fprintf(
			table,
			"%s\t%s\t%d\t%s\t%d\t%d\t%s\t%s\t%s\n",
			node.ID,
			node.Role,
			node.Generation,
			node.Address,
			node.ReplicaCount,
			len(node.Logs),
			formatNodeMemory(node),
			node.Build,
			formatNodeState(node),
		)
	}
	return table.Flush()
}

// formatRollback adds the oldest generation that may start, if a commit has excluded an earlier one and a node is newer.
func formatRollback(report admin.Report) string {
	isNewer := func(node admin.NodeReport) bool { return node.Generation > report.WriteGeneration }
	isCommitted := report.Gate == "committed" || report.Gate == "open" && report.WriteGeneration > 1
	if isCommitted && slices.ContainsFunc(report.Nodes, isNewer) {
		return fmt.Sprintf("false (generation %d may start, and no earlier one)", report.WriteGeneration)
	}
	return strconv.FormatBool(report.RollbackAllowed)
}

func printCollections(table io.Writer, collections []admin.CollectionReport, listsShards bool) {
	if len(collections) == 0 {
		return
	}
	fmt.Fprintln(table, "COLLECTION\tROWS\tSIZE\tUNCONVERTED\tSHARDS\tALIASES")
	for _, collection := range collections {
		fmt.Fprintf(
			table,
			"%s\t%d\t%s\t%s\t%d\t%s\n",
			collection.Name,
			collection.RowCount,
			formatMiB(collection.SizeBytes),
			formatMiB(collection.UnconvertedBytes),
			len(collection.Shards),
			strings.Join(collection.Aliases, " "),
		)
	}
	for _, collection := range collections {
		if collection.SuspendedTTLSeconds > 0 {
			fmt.Fprintf(
				table,
				"%s was restored, and its rows do not expire until you set collection.ttl.seconds (it was %d)\n",
				collection.Name,
				collection.SuspendedTTLSeconds,
			)
		}
	}
	if fmt.Fprintln(table); !listsShards {
		return
	}
	fmt.Fprintln(table, "SHARD\tLOG\tROWS\tSIZE\tREPLICAS")
	for _, collection := range collections {
		for _, shard := range collection.Shards {
			fmt.Fprintf(table, "%s/%d\t%d\t%d\t%s\t%s\n", collection.Name, shard.ID, shard.Log, shard.RowCount,
				formatMiB(shard.SizeBytes), shard.FormatReplicas())
		}
	}
	fmt.Fprintln(table)
}

func formatNodeMemory(node admin.NodeReport) string {
	if node.MemoryUsedBytes == 0 {
		return "-"
	}
	return formatMiB(node.MemoryUsedBytes)
}

func formatConversion(report admin.Report) string {
	conversion := report.Conversion
	text := formatMiB(conversion.RemainingBytes) + " left"
	switch timeLeft, isKnown := conversion.EstimateTimeLeft(); {
	case conversion.Paused:
		text += ", paused"
	case conversion.Converted:
		text = fmt.Sprintf("no file is older than generation %d", report.WriteGeneration)
	case conversion.RemainingBytes == 0:
		text += ", waiting for log trimming and garbage collection"
	case isKnown:
		text += fmt.Sprintf(", %s/s, about %s", formatMiB(conversion.BytesPerSecond), timeLeft)
	}
	if conversion.LimitBytesPerSecond > 0 {
		text += fmt.Sprintf(" (limit %s/s)", formatMiB(conversion.LimitBytesPerSecond))
	}
	return text
}

func formatNodeState(node admin.NodeReport) string {
	states := []string{"not ready"}
	if node.Ready {
		states[0] = "ready"
	}
	if node.Zone != "" {
		states = append(states, "zone "+node.Zone)
	}
	if node.Leader {
		states = append(states, "leader")
	}
	if node.DrainPermitted {
		states = append(states, "may stop")
	} else if node.DrainRequested {
		states = append(states, strings.TrimSuffix("draining: "+node.DrainBlocker, ": "))
	}
	if node.Fault != "" {
		states = append(states, node.Fault)
	}
	return strings.Join(states, ", ")
}
