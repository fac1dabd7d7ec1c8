//! Replaces or corrupts the data directory of a stopped node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

/// A way in which a disk is bad.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Damage {
    /// It is exchanged with its backup.
    Old,
    Empty,
    /// Some files lose their ends.
    Truncated,
    /// Some files have one bit flipped.
    BitFlipped,
}

impl Damage {
    pub(crate) const ALL: [Self; 4] = [Self::Old, Self::Empty, Self::Truncated, Self::BitFlipped];
}

/// A node's data directory and its backup.
#[derive(Debug)]
pub(crate) struct Disk {
    data_directory: PathBuf,
    backup_directory: PathBuf,
}

impl Disk {
    /// Takes the first backup, of a node that has not run yet.
    pub(crate) fn new(data_directory: PathBuf) -> io::Result<Self> {
        let disk =
            Self { backup_directory: data_directory.with_extension("backup"), data_directory };
        fs::create_dir(&disk.backup_directory)?;
        disk.save_backup()?;
        Ok(disk)
    }

    /// Copies the data directory. The node must be stopped or paused.
    pub(crate) fn save_backup(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.backup_directory)?;
        copy_directory(&self.data_directory, &self.backup_directory)
    }

    pub(crate) fn apply_damage(&self, damage: Damage, rng: &mut SmallRng) -> io::Result<()> {
        let Self { data_directory, backup_directory } = self;
        match damage {
            Damage::Old => {
                let temporary_directory = data_directory.with_extension("exchange");
                fs::rename(data_directory, &temporary_directory)?;
                fs::rename(backup_directory, data_directory)?;
                fs::rename(temporary_directory, backup_directory)
            }
            Damage::Empty => {
                fs::remove_dir_all(data_directory)?;
                fs::create_dir(data_directory)
            }
            Damage::Truncated => self.corrupt_files(rng, |file, offset| file.set_len(offset)),
            Damage::BitFlipped => self.corrupt_files(rng, |file, offset| {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset)
            }),
        }
    }

    /// Calls `corrupt_file` with a random offset, for up to half of the files.
    fn corrupt_files(
        &self,
        rng: &mut SmallRng,
        corrupt_file: impl Fn(&File, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let paths = list_files(&self.data_directory)?;
        let file_count = rng.random_range(1..=paths.len().max(2) / 2);
        for path in paths.sample(rng, file_count) {
            let file = File::options().read(true).write(true).open(path)?;
            // Preallocated files are used from their start, so low offsets are preferred.
            let offset_limit = file.metadata()?.len().div_ceil(1 << (4 * rng.random_range(0..3)));
            if offset_limit > 0 {
                corrupt_file(&file, rng.random_range(0..offset_limit))?;
            }
        }
        Ok(())
    }
}

/// Copies the tree at `source` to `destination`, which must not exist.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let relative_path = entry.path().strip_prefix(source);
        let copy_path = destination.join(relative_path.map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir(&copy_path)?;
            fs::set_permissions(copy_path, entry.metadata()?.permissions())?;
        } else {
            fs::copy(entry.path(), copy_path)?;
        }
    }
    Ok(())
}

/// Lists the regular files below `directory`, in a fixed order.
pub(super) fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter();
    let mut paths = entries.map(|entry| Ok(entry?.into_path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.is_file());
    Ok(paths)
}
