//! Combines the configured S3 options with the `AWS_*` environment variables.
//!
//! `object_store` ranks different keys against each other: `aws_endpoint_url_s3` beats `endpoint`,
//! and an access key beats a role. So an option must also hide the variables of its rival keys.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::io;

use object_store::aws::AmazonS3ConfigKey as Key;

const ENDPOINT_KEYS: [Key; 2] = [Key::Endpoint, Key::S3Endpoint];
/// These change the URL that an endpoint yields.
const ADDRESSING_KEYS: [Key; 3] =
    [Key::VirtualHostedStyleRequest, Key::UseDualstackEndpoint, Key::S3Express];
/// The keys of each way to authenticate.
const CREDENTIAL_PROVIDERS: [&[Key]; 6] = [
    &[Key::SkipSignature],
    &[Key::AccessKeyId, Key::SecretAccessKey, Key::Token],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    &[Key::MetadataEndpoint],
];

/// Returns `options`, and the variables of `environment` that change the effect of none of them.
pub(super) fn merge_options(
    options: &BTreeMap<String, String>,
    environment: impl IntoIterator<Item = (OsString, OsString)>,
) -> io::Result<HashMap<Key, String>> {
    let configured = parse_options(options)?;
    let variables = environment.into_iter().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    let mut merged: HashMap<Key, String> = variables.collect();
    merged.retain(|&variable, _| !configured.keys().any(|&option| is_hidden_by(variable, option)));
    merged.extend(configured);
    Ok(merged)
}

fn parse_options(options: &BTreeMap<String, String>) -> io::Result<HashMap<Key, String>> {
    let mut parsed = HashMap::new();
    for (name, value) in options {
        let build_error = |reason| io::Error::other(format!("the S3 option {name:?} {reason}"));
        let key = match name.parse()? {
            Key::Bucket => return Err(build_error("is not allowed; the URL names the bucket")),
            Key::S3Endpoint => Key::Endpoint,
            key => key,
        };
        if parsed.insert(key, value.clone()).is_some_and(|previous| previous != *value) {
            return Err(build_error("contradicts another spelling of the same option"));
        }
    }
    Ok(parsed)
}

fn is_hidden_by(variable: Key, option: Key) -> bool {
    let find_provider = |key| CREDENTIAL_PROVIDERS.iter().position(|keys| keys.contains(&key));
    match option {
        Key::Endpoint => ENDPOINT_KEYS.contains(&variable) || ADDRESSING_KEYS.contains(&variable),
        Key::DefaultRegion => variable == Key::Region,
        // A session token is valid only with the secret key that it was issued with.
        Key::SecretAccessKey if variable == Key::Token => true,
        // With the value `false`, it selects no provider. With `true`, it beats all of them.
        Key::SkipSignature => false,
        _ => find_provider(option)
            .zip(find_provider(variable))
            .is_some_and(|(left, right)| left != right),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merge_names(options: &[&str], variables: &[&str]) -> io::Result<Vec<String>> {
        let options = options.iter().map(|name| (name.to_string(), name.to_string())).collect();
        let merged =
            merge_options(&options, variables.iter().map(|name| (name.into(), name.into())));
        let mut names = Vec::from_iter(merged?.into_values());
        names.sort();
        Ok(names)
    }

    #[test]
    fn option_hides_every_variable_that_would_change_its_effect() {
        for (option, variable) in [
            ("endpoint", "AWS_ENDPOINT_URL_S3"),
            ("aws_endpoint_url_s3", "AWS_ENDPOINT_URL_S3"),
            ("endpoint", "AWS_VIRTUAL_HOSTED_STYLE_REQUEST"),
            ("region", "AWS_REGION"),
            ("default_region", "AWS_REGION"),
            ("allow_http", "AWS_ALLOW_HTTP"),
            ("secret_access_key", "AWS_SESSION_TOKEN"),
            ("access_key_id", "AWS_SKIP_SIGNATURE"),
            ("role_arn", "AWS_ACCESS_KEY_ID"),
        ] {
            assert_eq!(merge_names(&[option], &[variable]).unwrap(), [option], "{variable}");
        }
    }

    #[test]
    fn variables_supply_what_the_options_omit() {
        for (option, variable) in [
            ("endpoint", "AWS_ACCESS_KEY_ID"),
            ("region", "AWS_ENDPOINT_URL_S3"),
            ("access_key_id", "AWS_SECRET_ACCESS_KEY"),
        ] {
            assert_eq!(merge_names(&[option], &[variable, "TOKEN"]).unwrap(), [variable, option]);
        }
    }

    #[test]
    fn contradictory_options_are_refused() {
        for options in [&["bucket"][..], &["endpoint", "aws_endpoint_url_s3"]] {
            assert!(merge_names(options, &[]).unwrap_err().to_string().contains(options[0]));
        }
    }
}
