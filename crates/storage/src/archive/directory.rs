//! An archive in a directory, which may be absent when the node starts.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use object_store::path::Path as ObjectPath;

use super::store::{Store, WriteMode};

/// The log is confidential, so only the owner and, if the umask allows it, the group have access.
const DIRECTORY_MODE: u32 = 0o770;
const FILE_MODE: u32 = 0o660;

#[derive(Debug)]
pub(super) struct DirectoryStore {
    pub(super) root: PathBuf,
}

impl DirectoryStore {
    /// Creates `directory`, which is at or below the root. A new root is also made durable.
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let has_root = self.root.try_exists()?;
        DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)?;
        match self.root.parent() {
            Some(parent) if !has_root => File::open(parent)?.sync_all(),
            _ => Ok(()),
        }
    }
}

impl Store for DirectoryStore {
    fn open_object(&self, path: &ObjectPath) -> io::Result<Box<dyn Read>> {
        Ok(Box::new(File::open(self.root.join(path.as_ref()))?))
    }

    fn read_range(&self, path: &ObjectPath, range: Range<u64>) -> io::Result<Bytes> {
        let (mut file, mut bytes) = (File::open(self.root.join(path.as_ref()))?, Vec::new());
        file.seek(SeekFrom::Start(range.start))?;
        file.take(range.end - range.start).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn write_object(
        &self,
        path: &ObjectPath,
        source: &mut dyn Read,
        mode: WriteMode,
    ) -> io::Result<()> {
        let path = self.root.join(path.as_ref());
        let directory = path.parent().expect("an object is below the root");
        self.create_directory(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(FILE_MODE))
            .tempfile_in(directory)?;
        io::copy(source, &mut file)?;
        file.as_file().sync_all()?;
        match mode {
            WriteMode::Create => file.persist_noclobber(&path)?,
            WriteMode::Overwrite => file.persist(&path)?,
        };
        let mut directories = directory.ancestors().take_while(|path| path.starts_with(&self.root));
        directories.try_for_each(|directory| File::open(directory)?.sync_all())
    }

    fn sync_object(&self, path: &ObjectPath) -> io::Result<()> {
        let path = self.root.join(path.as_ref());
        let mut paths = path.ancestors().take_while(|path| path.starts_with(&self.root));
        paths.try_for_each(|path| File::open(path)?.sync_all())
    }

    fn probe_conditional_writes(&self, _: &ObjectPath) -> io::Result<bool> {
        Ok(true)
    }

    fn swap_object(
        &self,
        path: &ObjectPath,
        expected: Option<&[u8]>,
        mut contents: &[u8],
    ) -> io::Result<bool> {
        let file_path = self.root.join(path.as_ref());
        self.create_directory(file_path.parent().expect("an object is below the root"))?;
        let lock_file = File::create(file_path.with_added_extension("lock"))?;
        lock_file.try_lock()?;
        let stored = match fs::read(&file_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result?),
        };
        if stored.as_deref() != expected {
            return Ok(false);
        }
        self.write_object(path, &mut contents, WriteMode::Overwrite).map(|()| true)
    }

    fn probe_swaps(&self, _: &ObjectPath) -> io::Result<bool> {
        Ok(true)
    }

    fn list_object_names(&self, prefix: &ObjectPath) -> io::Result<Vec<String>> {
        match fs::read_dir(self.root.join(prefix.as_ref())) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result?.map(|entry| Ok(entry?.file_name().display().to_string())).collect(),
        }
    }
}
