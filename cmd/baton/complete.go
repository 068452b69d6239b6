package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/abandon"
)

const (
	completionTimeout = time.Second
	completedBuckets  = 200
)

// completeNames has the shell complete whatever a command's usage calls SERVER, BUCKET or PLAN, by asking the cluster.
func completeNames(cmd *cobra.Command) {
	byPlaceholder := map[string]cobra.CompletionFunc{
		"SERVER": fromCluster(serverNames), "PLAN": fromCluster(planNames),
		"BUCKET": fromCluster(func(client *admin.Client, prefix string) ([]string, error) {
			return client.BucketNames(prefix, completedBuckets)
		}),
		"STATE": cobra.FixedCompletions([]string{string(api.Settled), string(api.Complete)}, cobra.ShellCompDirectiveNoFileComp),
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); byPlaceholder[placeholder] != nil {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag.Name, byPlaceholder[placeholder]))
		}
	})
	if words := strings.Fields(cmd.Use); len(words) > 1 {
		cmd.ValidArgsFunction = byPlaceholder[strings.Trim(words[1], "[.]")]
	}
	for _, sub := range cmd.Commands() {
		completeNames(sub)
	}
}

// fromCluster offers nothing if the cluster does not answer at once.
func fromCluster(ask func(client *admin.Client, prefix string) ([]string, error)) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		names, _ := abandon.OnCancel(ctx, func() ([]string, error) {
			c, err := connect(cmd)
			if err != nil {
				return nil, err
			}
			defer c.network.Close()
			return ask(c.operator, prefix)
		})
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func serverNames(client *admin.Client, _ string) (names []string, err error) {
	status, err := client.Status()
	if err != nil {
		return nil, err
	}
	for _, s := range status.Servers {
		names = append(names, s.Name)
	}
	return names, nil
}

func planNames(client *admin.Client, _ string) (names []string, err error) {
	status, err := client.Status()
	if err != nil {
		return nil, err
	}
	for _, p := range status.Plans {
		if !p.Cancelled {
			names = append(names, cobra.CompletionWithDesc(p.Plan, string(p.Kind)+" of "+routeCount(p.Routes)))
		}
	}
	return names, nil
}
