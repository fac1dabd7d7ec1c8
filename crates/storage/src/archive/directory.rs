//! An archive in a directory, which may be absent when the node starts.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use bytes::Bytes;
use object_store::path::Path as ObjectPath;

use super::store::{Store, WriteMode};

#[derive(Debug)]
pub(super) struct DirectoryStore {
    pub(super) root: PathBuf,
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
        fs::create_dir_all(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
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

    fn probe_conditional_writes(&self, _: &ObjectPath) -> io::Result<bool> {
        Ok(true)
    }

    fn list_object_names(&self, prefix: &ObjectPath) -> io::Result<Vec<String>> {
        match fs::read_dir(self.root.join(prefix.as_ref())) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result?.map(|entry| Ok(entry?.file_name().display().to_string())).collect(),
        }
    }
}
