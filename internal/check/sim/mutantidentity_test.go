//go:build mutants

package sim_test

// identityMutants break rule D1, and the part of D4 that is about rolled-back disks.
func identityMutants() []scriptedMutant {
	const dir, check, labels, aside = "check/sim", "server/identity/check.go", "server/labels.go", "server/owner/aside.go"
	const servers, clusters = "TestAServerRefusesAnotherServersDisks", "TestAServerRefusesAnotherClustersDisks"
	const earlier, damaged = "TestDisksOfEarlierFormatsAreCheckedAndThenLabelled", "TestADamagedLabelIsNoStrangers"
	const restored, tombstone = "TestSalvageUsesRolledBackDisksWhereNobodySurvives", "TestATombstoneInOneBackupOutweighsTheFileInAnother"
	acknowledges := one("server/coord/write.go", "err == nil && w.Peers.IsReplaced()", "false")
	return []scriptedMutant{
		{"any-name", dir, servers, "identity: ", one(check, "case l.Server != s.Name:", "case false:")},
		{"one-disk-twice", dir, servers, "identity: ", one(check, `case disks[l.Disk] != "":`, "case false:")},
		{"any-cluster", dir, clusters, "identity: ", one(check, "&& l.Cluster != cluster:", "&& false:")},
		{"cluster-asked-late", dir, clusters, "identity: ", one(check, "s.Cluster = &r.Cluster", "")},
		{"boot-takes-any-folder", dir, clusters, "identity: ", one(labels, "err := self.Check(all); err != nil", "err := self.Check(all); false")},
		{"old-disk-in-a-new-cluster", dir, clusters, "identity: ", one(check, "case isBornWithID(cluster):", "case false:")},
		{"any-old-name", dir, earlier, "identity: ", one(check, "case owner == s.Name:", "case true:")},
		{"any-old-log", dir, earlier, "identity: ", one(check, `if owner != "" {`, "if false {")},
		{"any-old-history", dir, earlier, "identity: ", one(labels, "case stored.Version == 0:", "case stored.Cluster.IsZero():")},
		{"any-old-pieces", dir, earlier, "identity: ", one(labels, "len(unlabelled) == 0", "len(unlabelled) >= 0")},
		{"a-neighbour-is-damage", dir, earlier, "identity: ", one(check, " && s.Config.ServerNamed(owner) == nil", "")},
		{"labels-miss-the-id", dir, earlier, "identity: ", one(labels, " && !cfg.Cluster.IsZero()", "")},
		{"label-unchecked", dir, damaged, "identity: ",
			one("server/identity/label.go", `string(line[:sumDigits]) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) && `, "")},

		{"deposed-ends-its-answers", dir, "TestASecondProcessWaitsWhileTheFirstReports", "identity: ",
			one("server/deposed.go", "if err = s.Deposed(); err == nil {", "if true {")},
		{"deposed-answers", dir, "TestASecondProcessWaitsWhileTheFirstReports", "identity: ",
			one("server/deposed.go", "case self.Boot == r.peers.Boot:", "case self.Boot >= r.peers.Boot:")},
		{"deposed-counts-itself", dir, "TestAReplacedProcessDoesNotCountItsOwnDisk", "synced: ",
			append(one("server/deposed.go", "case self.Boot == r.peers.Boot:", "case self.Boot >= r.peers.Boot:"), acknowledges...)},
		{"deposed-acknowledges", dir, "TestAReplacedProcessAcknowledgesNoWriteThatItHadBegun", "(identity|synced): ", acknowledges},
		{"deposed-acknowledges-tags", dir, "TestAReplacedProcessAcknowledgesNoTagsThatItHadBegun", "(identity|synced): ",
			one("server/coord/tags.go", "c.Peers.IsReplaced()", "false")},
		{"boot-deposes-the-living", dir, "TestASecondProcessWaitsWhileTheFirstReports", "identity: ",
			one("control/register.go", "s.Address != boot.Address &&", "false &&")},

		{"rolled-back-records-dropped", dir, restored, "value: ", one(aside, "return !o.othersHold(v)", "return false")},
		{"config-shows-for-others", dir, "TestTheOnlyBackupIsKeptWhileTheOtherOwnersAreDown", "value: ", one(aside, "if o.HasShownUp(v.config, id) {", "if true {")},
		{"rolled-back-pieces-dropped", dir, restored, "bytes: ", one("server/reclaim/judge.go", "default:", "default:\nproven = append(proven, held[i].ID)")},
		{"salvage-keeps-the-owners", dir, restored, "value: ", one("control/routes/salvage.go", "layout.Assign(p, slot, s.ID)", "_ = slot")},
		{"salvage-before-reports", dir, "TestSalvageWaitsForTheRestoredServersReports", "value: ",
			one("control/routes/salvage.go", "if !hasReported {", "if !hasReported && false {")},
		{"backup-beside-a-survivor", dir, "TestRolledBackDisksBringNothingBackWhileAnOwnerSurvives", "value: ",
			one(aside, "r.Window(r.AllPulled).Quorum() == 0", "r.Window(r.AllPulled).Quorum() < 2")},
		{"backups-tombstones-forgotten", dir, tombstone, "value: ", one(aside, "return r != nil && o.keepsTombstones(", "return false && o.keepsTombstones(")},
		{"backups-tombstones-not-merged", dir, tombstone, "value: ", one("server/owner/merge.go", " && !restoring", " && (restoring || true)")},
		{"aside-until-settled", dir, "TestRecordsAreNotLeftAsideOnceOthersHaveShownUp", "stuck: ",
			one(aside, "return settled.Votes(voters) >= settled.Quorum()", "return len(voters) < 0")},
	}
}
