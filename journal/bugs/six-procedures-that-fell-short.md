# Six procedures did less than the manual said

**Found by** a tester (a model).

**How it showed.**

1. A server on a full btrfs exited at each start during a rotation.
2. `drain --dir` erased nothing of a failed disk, and did not say so.
3. `status` missed a secret file in another subvolume of the data's btrfs.
4. The unit waited for no late disk.
5. The manual's `systemd-creds` command failed under the units.
6. A backup that had never worked raised no alert.

**Cause.**

1. The folder's key was overwritten before anything could give up the ballast.
2. A disk that is out of use counts as emptied once its groups are whole.
3. btrfs gives each subvolume a device number.
4. `ReadWritePaths=` makes a mount point of a bare directory.
5. Only root can decrypt a credential.
6. The metric was written only after a listing of the vault.

**Fix.** In that order: the ballast goes first; the command says that the disk must be wiped; mounts are compared; the wait runs outside the sandbox; systemd decrypts the credential; a first failure writes the time 0. Neither change to the units was run under systemd itself.

**Cost.** None.

**Test.** `TestTheBallastMakesRoomForANewSecret`, `TestADiskThatIsOutOfUseIsNotCalledErased`, `TestSubvolumesOfOneFileSystemHaveOneDevice`, `TestTheUnitRequiresTheFirstMountAndWaitsForTheOthers`, `TestABackupThatHasNeverListedItsVaultIsOld`.
