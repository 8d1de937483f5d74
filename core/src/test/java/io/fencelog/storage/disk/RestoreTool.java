package io.fencelog.storage.disk;

/** The ways in which common tools write a backup over an existing directory. */
public enum RestoreTool {
    TAR("tar -C \"$0\" -c . | tar -C \"$1\" -x", false, false, false),
    CP("cp -a \"$0\"/. \"$1\"", false, true, false),
    RSYNC("rsync -a \"$0\"/ \"$1\"", true, false, false),
    RSYNC_DELETE("rsync -a --delete \"$0\"/ \"$1\"", true, false, true),
    RSYNC_INPLACE("rsync -a --inplace \"$0\"/ \"$1\"", true, true, false),
    RSYNC_INPLACE_DELETE("rsync -a --inplace --delete \"$0\"/ \"$1\"", true, true, true);

    private final String shellCommand;
    private final boolean skipsUnchangedFiles;
    private final boolean keepsInodes;
    private final boolean deletesOtherFiles;

    RestoreTool(String shellCommand, boolean skipsUnchangedFiles, boolean keepsInodes, boolean deletesOtherFiles) {
        this.shellCommand = shellCommand;
        this.skipsUnchangedFiles = skipsUnchangedFiles;
        this.keepsInodes = keepsInodes;
        this.deletesOtherFiles = deletesOtherFiles;
    }

    /** Returns the command that this constant models, for the backup {@code $0} and the target {@code $1}. */
    public String getShellCommand() {
        return shellCommand;
    }

    /** Writes the files of {@code backup} into {@code target}, durably. */
    public void restore(MemoryDisk backup, MemoryDisk target) {
        target.syncAll();
        if (deletesOtherFiles) {
            target.retainFiles(backup.listFiles());
        }
        for (String name : backup.listFiles()) {
            if (!skipsUnchangedFiles || !target.hasEqualFile(backup, name)) {
                target.copyFile(backup, name, keepsInodes);
            }
        }
    }
}
